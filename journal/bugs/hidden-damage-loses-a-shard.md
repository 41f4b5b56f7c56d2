# Damage to log that no witness needed ended a shard

**Found by** an independent test of the fix for [start-reads-all-older-log](start-reads-all-older-log.md).

**How it showed.** Two of three witnesses each got a bad sector in log from before the checkpoint, and both passed a rolling restart. One `history` then stopped both. At their next starts they set their whole stores aside, and only a restore could bring the shard back.

**Cause.** Any damage counted as the loss of the whole store, even in bytes that are kept only for others. While each start read everything, restarts at least mended the witnesses in turn. With saved indexes the damage waited for one reader to find it everywhere.

**Fix.** Damage to a segment that the node does not need costs that segment and those before it, which upkeep would have dropped within minutes. The node warns and goes on.

- **A read** that meets it answers that the log is gone, so the reader asks another witness. The damaged file is deleted, not reused.
- **A start** that meets it replays the segments after it. It accepts them only if they have every batch since the checkpoint and pass the usual checks of the log's end. It deletes the others once the log is durable.

Damage to any segment with a batch after the checkpoint, or to the last one, still sets the store aside.

**Tests.** `TestDamageToOlderLogCostsOnlyThatLog` spoils a record, a header or a whole file, in a running store and in a stopped one, with and without indexes. `TestDamageToNeededLogIsNeverPassedOver` has the other side.
They replace a test that demanded the stop. `TestFlippedBit` now accepts that older log is gone, and then compares all that is left with the model. `TestTheWordCoversTheShardsThatAreWhole` wrote garbage to a first segment that the witness did not need, and now spoils the last.

`TestRandomRuns` met the same with seed 1015625019, in which such damage showed while two other witnesses were refilling.

**Cost.** Sound log before the damage goes too, since the log has no gaps. A bad record in an indexed segment is no longer repaired from a slot, which covers only a segment's last two writes.
