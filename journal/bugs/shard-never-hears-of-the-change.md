# A shard that was down never hears of a change

**Found by** an independent test of changes of members. Shard 0's witnesses were replaced while shard 1's were down. After a power cut, shard 1 stayed under the old file for good.

**Cause.** Only shard 0's witnesses pass the decision on, and shard 1 admitted only the old ones, which were gone.

**Fix.** A shard has saved the order before it is decided ([half-done-change-cannot-be-withdrawn](half-done-change-cannot-be-withdrawn.md)). So it admits that order's nodes, even after a restart or a later proposal, and takes the decision from any witness that it admits.

**Test.** `TestADecisionReachesAShardThatRestartsWithNoOldCounterpart`.

**Cost.** The change waits until the shard is back.
