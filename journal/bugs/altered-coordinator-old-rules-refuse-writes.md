# After an upgrade, the leader has valid writes refused while later reads pass

**Found by** an independent test, with an altered coordinator.

**How it showed.** After a rise of the rules, the first leader went on cutting batches under the old ones. An `Apply` that needs the new rules was nonsense in those. An honest successor's first certificate then covered them all, so the write failed with `ErrInvalid`, and a later read had the old balance.

**Cause.** Witnesses refused only to countersign such a batch. They still echoed and stored it, and a certificate counts for all of a batch's ancestors.

**Fix.** A witness echoes no proposal under earlier rules than its file's. So it is never stored, and its leader is replaced as a silent one is. To the rules of epochs that is a lost message, so their model stands.
A witness still stores such a batch if a majority has echoed it, so older witnesses cannot leave it behind.

**Test.** `TestALeaderUnderEarlierRulesIsReplacedAndNotAccused`, which used to wait until such a batch was stored, and now demands that none is.

**Cost.** One comparison for each proposal.

**What failed.** The check first signed a finding, and came before the witness knew that the sender leads. Junk about a coming epoch then used up the one finding that a witness makes in each, and `TestJunkAboutAComingEpochExcusesNoCheatInIt` failed.
Dropping the proposal unread was no better: a forged frame in it then left no proof.
