# Data that was set aside filled the disk at every start

**Found by** an independent test of disks. One bit flipped in a witness's oldest segment. It moved 500 MiB aside on a disk of 700, refilled, and died of a full disk, again at every start.

**Cause.** Nothing ever freed or counted that directory.

**Fix.** It is optional data like old log, in the account of [backups-fill-a-witness](backups-fill-a-witness.md). It counts as used by the store, so it does not lower the shard's limit, and it is deleted file by file while room is short.
The oldest file goes first, since the newest log is all that the peers could lack. With room to spare, nothing is deleted.

**Tests.** `TestDataThatWasSetAsideGivesWay` runs out of space without the fix. `TestAsideFilesGoOldestFirst` checks the order on a real directory.

**Cost.** Whoever wants to study a damaged store on a tight disk must copy it before the witness refills.
