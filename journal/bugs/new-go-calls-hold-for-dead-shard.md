# New Go calls kept taking a healthy record on their way to a dead shard

Found by reading, in the work on [go-waiter-holds-for-dead-shard](go-waiter-holds-for-dead-shard.md).

**How it showed.** Eight goroutines tried transfers into a dead shard, each with a deadline of 5 s. After 40 s, none of 20 calls with 500 ms for the healthy record was served.

**Cause.** Each took that record and kept it until its deadline, though its client had long missed the later shard. Only commands and the agent looked first.

**Fix.** Every call across shards now looks. One that begins then has no place to lose, and waits with nothing held. All 20 were served.
It ends as before: at its deadline, after 30 s without one, or at an `Apply`'s 54 s.

**Test.** `TestWaitersForADeadShardAllLetGoAtOnce`.

**Cost.** Each call across shards hashes its names once more. In such an outage `TryAcquire` waited for the shard even if its healthy record was busy, which [was fixed](try-waits-for-dead-shard.md).
