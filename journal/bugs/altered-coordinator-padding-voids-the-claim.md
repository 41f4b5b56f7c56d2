# Padding shifts the blame for late replies to the witnesses

**Found by** an independent test of cheating coordinators.

**How it showed.** The leader delayed reads by 100 ms, and every 1.5 s sent 200 empty batches with the first held back. The healthy witnesses vouched for no second, so `claim` put about 70 late replies apart and claimed none.

**Cause.** A witness's `slow` times a batch from its header's arrival, though the leader decides when the parent comes and how much there is to check. Each slow moment silences the witness's diary for 2 s.

**Fix.** A witness is slow only if the tip's child has waited for it alone: since the last header and the last echo that it or an ancestor needed. That is the time by which it already signs its work.
A batch whose parent is missing counts for nothing, however long its checks take. Padding with frames [now convicts](altered-coordinator-padding-flushes-the-archive.md).

**Test.** `TestALateParentMakesNoWitnessUnfit`, with the cheat `late-parents`. The fix costs nothing.

**On real processes** the claim now has 59 of 72 replies as late, and 82 of 89 without padding. Those are 100 ms late against a limit of 50, and about 50 ms of each are in doubt anyway: 24 for the worker's sleeps, 18 for the witnesses', and 8 for their work.
So with a second cluster on the same three cores, nearly all were listed apart, with or without padding.
