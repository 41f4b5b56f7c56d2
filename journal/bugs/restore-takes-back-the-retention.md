# A restore took back a longer retention

Found by an independent test of backups.

**How it showed.** After a backup the retention went from a second to a day. A restore to a later cut had a second again, and a job that came back after 80 s was paid twice.

**Cause.** Three places each chose a cluster file. The replay took the newest, `--local` took the backup's, and `--out` took the owner's or the backup's.

**Fix.** `loadBasis` finds the newest file of the backup's cluster, and of the owner's present one, among the owner's directory, the backup, `--cluster` and the archive. The settings come from the later incarnation of the two, and `restore` prints the retention.
The owner's files are tried first, so a fork that a retired key has signed cannot displace them.
If the owner has signed a change and no file shows its fate, either guess could be wrong, so `restore` asks for `--cluster`. A local restore has new nodes anyway, and asks only if that change raises the retention.

**Test.** The transcript `restore-newest.txtar`.

**Cost.** One more flag for an owner who has not recorded a change.
