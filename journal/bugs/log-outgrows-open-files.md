# A witness's own log used up its open files

**Found by** an independent test of disks. With 32 shards and a limit of 512 open files, witnesses died after about 50 MiB of writes, two of them together.

**Cause.** A store kept every segment and checkpoint open. Under a low limit, connections could also take half of it, however many shards there were.

**Fix.** A store holds five files open: its directory, marker and `end`, and the current and next segment. Everything else is opened for one read. A read that loses the race with a file's retirement gives `ErrGone`, as before.
The listener leaves the node 16 files for each shard, up to three quarters of the limit.

**Tests.** `TestOpenFilesDoNotGrowWithTheLog` counts them, and `TestConnectionsLeaveFilesForTheStores` has the case above. On real processes the witness ended with 393 open.

**Cost.** An `open` and a `close` for each read of the log or a checkpoint, which no grant waits for. With many shards and a low limit, fewer clients are admitted: 64 in place of 192 in that case.
