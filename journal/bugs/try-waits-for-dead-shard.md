# `TryAcquire` waited for a dead shard though its healthy record was busy

**Found by** a reading of [the fix that caused it](new-go-calls-hold-for-dead-shard.md).

**How it showed.** A later shard had been down for 30 s, and a record in the first was held. A `TryAcquire` of both waited until its deadline, where the last release gave `ErrBusy` at once.

**Cause.** A call that begins in such an outage waits for its shards before it asks for anything.

**Fix.** A try first asks for the records that come before the dead shard. It gives `ErrBusy` if they are busy, and otherwise releases them and waits.

**Test.** `TestWaitersForADeadShardAllLetGoAtOnce`, whose new part failed before.

**Cost.** In such an outage a try holds those records for one round. One whose `Once` id is in the dead shard still waits for that shard, [as every busy try does](repeat-behind-hold-pays-twice.md).
