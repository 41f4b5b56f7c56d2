# A start reads all the log that is kept for others

**Found by** an independent test on separate machines. With 2 GiB of log from before the checkpoint and disks of 125 MiB a second, a witness listens only after 31 to 46 s. **It is open.**

**Cause.** The store checks and indexes every segment before it opens.

**What failed.** "Take a garbled write without a copy for torn, and read older log only on demand" read only the first record of each older segment, and indexed one when a read first reached it.
An independent test then found [an empty history](history-is-empty-after-restarts.md) and [a false first batch](refilled-witness-claims-the-first-batch.md). A wrong answer is worse than a slow start, so that part was undone.

**What the next try needs.** A read that waits for the index must not pass for a witness that is down, so it needs an answer of its own, or an index that is saved with each segment. The first batch must be known exactly, also after a refill.

**Dropped on paper.** Deleting the older log at a start would leave gaps in archives. Reading it in the background would take a slow disk from the log just when the witness catches up, and mostly for nobody.

**Test.** `TestAStartReadsOnlyTheLogThatItNeeds` counts the bytes.
