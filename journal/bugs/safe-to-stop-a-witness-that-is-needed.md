# `status` calls a witness safe to stop that a shard needs

**Found by** an independent test of changes of members, in two ways. While an order to shrink the set waited, `status --safe-to-stop` said yes, the order took effect, and stopping the witness stopped the cluster.
And with one shard still in the old set, a profile with a copy of the newest file showed that shard as "3 of 3, needs 2", where it needed 3 of 5.

**Cause.** `status` judged every shard by the profile's file, and knew nothing of orders. It also listed only that file's witnesses, and began each as good: see [status-calls-absent-witness-good](status-calls-absent-witness-good.md).

**Fix.** A shard is judged by the set that its witnesses' epochs name. Each witness reports the order that it holds, in the same answer as its standing.
A witness is safe to stop only if the present set can spare it, and so can each set that the shard may go on to. A newcomer counts there, since a hand-over waits for it. A witness that moves does not.
A note says which change has yet to take effect.

We first thought of saying no to every witness while an order waits. An order can wait for days, and that would bar every rolling restart meanwhile.

**Tests.** `TestAWitnessIsSafeToStopOnlyIfTheOrderedSetCanSpareItToo` and `TestAShardIsJudgedByItsOwnSetThoughTheProfileIsAhead`.

**Cost.** A profile that is ahead of a shard asks that shard twice.
