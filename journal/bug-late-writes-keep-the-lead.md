# A leader that stamps every write late keeps the lead (open)

Found by putting back [tests that had been eased](eased-tests.md).

**How it shows.** A leader holds each write for 45 ms. It stalls every reply and gets delay records, but is not replaced.

**Cause.** Witnesses give up only on a write that has waited a second.

**What failed.** With a complaint for each `held-write` record, all seven such cheats lost the lead within a second. So did an honest leader whose links from the writer and the witnesses take 120 ms,
which `TestSlowLinksThatLetReadsOvertakeCostAnHonestLeaderNoEpoch` now guards.

Complaining only of a leader that provably had the offer would spare that one. It was not built, since it would stop nobody: a cheat need only keep the countersignatures as long as the writes.
It then sends just what the honest one does, so any rule replaces both or neither.

**Test.** `TestEveryCheatLeavesTheStrongestEvidence`, in which those cheats are expected to fail.
