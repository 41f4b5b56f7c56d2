# A reader of the feed gets one more page after its key is revoked

**Found by** reading the code, for a table of each end of a credential against each way to act or read. That is `TestNoWayToActOrReadOutlastsItsCredential`.

**How it showed.** A question for the next changes waits at the witness for up to 400 ms. If the key was revoked or narrowed meanwhile, the answer could still have commits from after that.

**Cause.** Only the expiry was checked again at the answer.

**Fix.** Such a reader is told "not yet", and its next question is judged afresh. Lists that take several turns ask the same `access.Curtailed`.

**Test.** `TestAWaitingReaderGetsNoCommitOnceItsRightsHaveEnded`.

**Cost.** Two map lookups for each waiting reader in each turn.
