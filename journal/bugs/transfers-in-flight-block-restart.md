# transfers-in-flight-block-restart

**Found by** an independent review of the core. With 110 large transfers remembered, a restarted coordinator could never copy their home shard, which stayed down.

**Cause.** The chunk of [transfers-in-flight-kill-home-shard](transfers-in-flight-kill-home-shard.md) fitted the store, but no message.

**Fix.** The same. A checkpoint that the earlier release wrote may still have such a chunk, which no peer or backup can fetch, and a quiet shard would never replace it. So a node that loads one writes the next at once.

**Tests.** `TestNoChunkHoldsManyRememberedCommits` and `TestACheckpointThatNoMessageHoldsIsSoonReplaced`.

**Cost.** One more checkpoint, once.
