# A full archive could not be shrunk

Found by an independent test of backups.

**How it showed.** Once the disk was full, each start with a lower `--size` failed for want of room.

**Cause.** The limits were applied only after a new file had been written, so also never in an outage.

**Fix.** They are applied at the start, before a state is copied, and each second while no log comes. The index is still written before the files go, unless there is no room for it: then the files go first.
A crash just there leaves an index that names missing files until the next start. A file kept in reserve would avoid that, but no archive that is full today has one.

**Test.** `TestLimitsApplyBeforeAnyLogComes`, which failed before. The order on a disk with no room at all has no test in the project.

**Cost.** None.
