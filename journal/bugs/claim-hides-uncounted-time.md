# A claim leaves out calls whose log is gone, and says that it had that log

Found by an independent test of 0.6.0.

**How it showed.** A claim from 10:55 to 12:00 had 4,822 calls. Once `--keep` had dropped the log it had 4,451, since only whole hours are counted. It named no missing log, so the bank lost those late replies unawares.

**Cause.** An hour's counts keep all the log that their replay read, which on a quiet shard begins long before the hour. The claim joined those stretches by their batches, and gave them as the log that was counted. A lost hour between two others was hidden likewise.

**Fix.** Within the claim's period, each part speaks only for its own seconds, and stretches are joined only if their seconds meet. That happens when the parts are added up, so it also mends the hours that 0.6.0 has stored.

**Test.** `TestAClaimNamesOnlyTheLogThatWasCounted`.

**Cost.** None. The calls of that time are still not claimed, and the claim now says so.
