# A start reads all the log that is kept for others

**Found by** an independent test on separate machines. With 2 GiB of log from before the checkpoint and disks of 125 MiB a second, a witness listened only after 31 to 46 s.

**Cause.** The store checked and indexed every segment before it opened.

**Fix.** Once a segment lies before the checkpoint, upkeep saves its part of the index in a file of up to 20 KiB. No truncation can reach those batches any more, so the file is final.
A start replays the log as if the indexed segments had been dropped, which it always had to bear, and then puts their index in front. So the first batch is exact, and no read waits for anything.

- **A refill** empties the log while indexes remain. Upkeep drops segments without batches before it saves any index, so the record that emptied the log is always among those that a start reads.
- **An index is never synced.** It has a checksum and its segment's salt. Without it, a start reads on from that segment, as it does the first time after 0.6.0. That release ignores the files, so going back still works.
- **Damage** to an indexed segment is found by the read that meets it. At first that stopped the node and had the store set aside, which [could end a shard](hidden-damage-loses-a-shard.md). Now it costs only that log.

**Tests.** `TestAStartReadsOnlyTheLogThatItNeeds` counts the bytes of the start and of the first far read. `TestALostOrGarbledIndexCostsOnlyTime`, `TestDamageToOlderLogCostsOnlyThatLog` and `TestNoIndexBringsBackLogFromBeforeARefill` have the three points above.
The model test is unchanged, and compares the bounds at once after each start. `TestFlippedBit` now lets a read report a flip that the start has not.

**Cost.** Up to 64 small files for each shard. Damage to older log is noticed later, or never if nobody reads it.

**What failed first.** "Take a garbled write without a copy for torn, and read older log only on demand" read only the first record of each older segment, and indexed one when a read first reached it.
An independent test then found [an empty history](history-is-empty-after-restarts.md), since that read outlasted its reader's patience, and [a false first batch](refilled-witness-claims-the-first-batch.md), since that was a guess. It was undone.

**Dropped on paper.** Deleting the older log at a start would leave gaps in archives. Reading it in the background would take a slow disk from the log just when the witness catches up, and mostly for nobody.
