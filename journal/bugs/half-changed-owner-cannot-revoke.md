# Neither owner's key can revoke in a shard that lags

**Found by** an independent test of changes of members. An order changed the owner's key, and waited in shard 1 for a newcomer. The command refused the old owner's revocation, and shard 1 the new owner's, so a leaked key went on writing there.

**Cause.** Shard 0 had handed over alone, and the command judged an order by the newest file while each shard judges it by its own.

**Fix.** No shard now hands over while another waits for a newcomer: see [half-done-change-cannot-be-withdrawn](half-done-change-cannot-be-withdrawn.md).
A fault just after the decision can still leave a shard behind. So `revoke`, `freeze` and `thaw` take an order from the owner of any shard's file, and name the key that the other shards need.

**Test.** `TestNoShardHandsOverUntilAllAreReady` and `TestAFormerOwnerRevokesJustWhileAShardLags`.

**Cost.** While a shard lags, a revocation takes one order from each key.
