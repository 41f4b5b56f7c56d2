# On slow disks the log outran its checkpoint

**Found by** an independent test. Each wait for a disk took 20 ms, and a few records were overwritten at 30 MiB a second. Within 25 s all witnesses ran out of disk, and they died again at each start.

**Cause.** A checkpoint waited for the disk after each 256 KiB, and the log once for a whole batch. Batches were held back only for the checkpoint's memory, and never for its room.

**Fix.** Once room is short, [batches are paced by the checkpoint](../room-for-a-checkpoint.md), which then takes longer steps. The leader is not blamed for the wait.

**Test.** `TestSlowDisksPaceTheLogAndCostNoEpoch` runs the real gauge in the simulator, and fails on any "no space", new epoch, record of delay or long pause.
It passed without the excuse for the leader, since its pauses are short. `TestBatchesThatWaitForStalledCheckpointsCostNoEpoch` does not.
`TestWitnessesWithNoRoomForACheckpointServeAndRecoverOnLargerDisks` and `TestAStoreStartsOnADiskWithNoRoomForAnotherSegment` cover a disk that is full already.

**Cost.** Such disks carry less: the same load now writes 15 to 18 MiB a second. No write paused for more than 0.14 s, sampled each 0.1 s, and no epoch ended.

**Elsewhere.** A supplement that rested during a burst kept its file, and so all supplements before it, while the log filled the disk. It now gives way: `TestASupplementThatRestsGivesWayToTheLog`.
