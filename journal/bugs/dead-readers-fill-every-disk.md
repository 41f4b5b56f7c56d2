# Dead readers filled every witness's disk

**Found by** an independent test. Thirty readers died while they read 30 MiB of records. The next checkpoint outgrew disks of 500 MiB, and all three witnesses died, then again at each start.

**Cause.** A checkpoint has each session's unread replies, with a copy of every value. Only the allowance bounds those, and it came from the memory alone.

**Fix.** The disk's size caps the allowance too, and [the room for the next checkpoint](../room-for-a-checkpoint.md) counts it. A checkpoint that does not fit no longer stops the node, so the batches that drop such replies can still come.

**Test.** `TestDeadReadersFillNoDisk`, `TestACheckpointThatDoesNotFitLeavesTheStoreWorking` and `TestAnotherProgramsFilesLeaveTheAllowanceAsItIs`.

**Cost.** A witness whose disk is less than about twice its memory offers a smaller allowance. That is also the room for undated ids.

**Guessed wrongly.** The cap first followed the free room, which would have let one full disk starve the shard.
