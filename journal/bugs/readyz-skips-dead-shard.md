# The agent's `/readyz` skipped a dead shard

Found by an independent test that followed up leads in the clients.

**How it showed.** With shard 1 dead and a worker holding the record that probes shard 0, `/readyz` answered 200.

**Cause.** One `TryAcquire` asked all shards, and "busy" counted as an answer. That request stops at the first busy shard.

**Fix.** Each shard gets a request of its own, all at once.

**Test.** `TestEveryShardIsProbed`, which failed before.

**Cost.** None.
