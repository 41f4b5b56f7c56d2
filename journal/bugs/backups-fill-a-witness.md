# Backups filled a witness's disk

**Found by** an independent test of disks. Backups were taken one after another from a busy shard near its limit. A witness came to hold four checkpoints, and died of a full disk.

**Cause.** The limit on records assumes two checkpoints and a log. A replaced checkpoint was kept for its readers without a look at the free space.
What did give way, old log, was freed in the background at 100 MiB a second, while a checkpoint may be written at nearly twice that.

**Fix.** One function gives up all that is optional, in order: old log, files that wait for reuse, data that was set aside, and replaced checkpoints. It does so when less than two segments would be free.
Whoever grows a checkpoint or the next segment calls it first, and it does not pause then. It also wakes the process's other stores, which may share the disk.

**Test.** `TestReadersCheckpointsGiveWay` runs out of space without the fix.

**Cost.** One `statfs` for each 256 KiB written in the background. On a disk that is this tight, a reader whose checkpoint goes has to begin again.

**Tried.** Making room only once the reserve was touched failed in the test, whose steps are larger than its reserve. So the writer says how much it is about to add.
Dropping a checkpoint as soon as the next would not fit was rejected on paper: it takes it from readers long before the room is needed.
