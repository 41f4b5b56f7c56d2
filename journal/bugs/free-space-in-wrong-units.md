# Free space was counted in the wrong unit

**Found by** an independent test that followed leads in the tools. On a file system with blocks of 4 KiB and a transfer size of 1 MiB, a disk of 300 MiB showed 75 GiB free. The shard was never declared full, and most witnesses stopped.

**Cause.** The free blocks were multiplied by `f_bsize`. Linux counts them in `f_frsize`, and the two are equal on the usual file systems.

**Fix.** Linux uses `f_frsize`. On macOS and the BSDs `f_bsize` is the block size, and stays.

**Test.** `TestFreeSpaceIsCountedInFragments`. The case was also run again on a FUSE file system with those sizes, but not on a real virtiofs.

**Cost.** None.
