# A call that waited for a dead shard kept a healthy shard's record locked

Found by an independent test of the [fix that lets calls wait](waiters-give-up.md), which caused it.

**How it showed.** With shard 1 down, `add` on one record of each shard never ended, and nobody could read the record in shard 0.

**Cause.** The call held its lower shards while it waited without limit for a higher one. And a command checked only its first name's shard at the start.

**Fix.** Across shards such a call gives up its locks after 30 s without an answer, as other calls do. It then waits for all its shards with nothing held, and queues again.
A command checks the shard of every name, and of its id.

**Test.** `TestAWaiterForADeadShardLeavesItsOtherRecordsFree`.

**Cost.** Such a call loses its place in the healthy shards.
