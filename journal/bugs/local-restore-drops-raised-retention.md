# A restore dropped the retention that a stand-in had raised

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster from `restore --local` had its retention raised to 48 hours. A second restore, from any backup before that change, had an hour again.

**Cause.** [An earlier fix](restore-takes-back-the-retention.md) read the files in the owner's directory, but a local cluster's changes are in its stand-in's.

**Fix.** A restore that heeds the stand-ins' revocations also takes the longest retention to which one has raised that of the backup's cluster or a later one. A shorter one does not count, since it may be a rehearsal's.

**Test.** The transcript `restore-retention.txtar`.

**Cost.** A rehearsal's longer retention passes to later local restores while its directory is in place. `restore` prints the retention.
