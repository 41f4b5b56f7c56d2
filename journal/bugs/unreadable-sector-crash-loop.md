# A witness with an unreadable sector never started

**Found by** an independent test of disks, which made reads of one log file fail with `EIO`. The witness exited at every start. The same sector read back as garbage was handled.

**Cause.** Only a bad checksum counted as damage. A read error came through as a plain error, and setting the store aside would have failed on the same read.

**Fix.** The file layer reports `EIO`, and on Linux `EBADMSG` and `EUCLEAN`, as damage when a file is opened or read. Such a file is still listed, so that it can be moved.
A replaced checkpoint that cannot be read no longer matters to a start. An unreadable `machine` file names the machine "unknown", so `--vouch` then needs `--rebooted`. Errors of writes and syncs still only stop the node.

**Tests.** `TestReadErrorIsDamage` uses a real `EIO`. `TestUnreadableFileCostsARefillAtMost` makes each file of a store unreadable in turn.

**Cost.** A read error that would have passed costs a refill. The data is set aside and not deleted. A directory that cannot be listed still stops the start.
