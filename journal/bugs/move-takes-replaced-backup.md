# `restore --move` took the backup of a cluster whose successor still served

**Found by** an independent test, from what [an earlier fix](move-takes-a-replaced-clusters-backup.md) had left.

**How it showed.** A local restore took a cluster's place, and the old one was sealed and backed up. While clients wrote to the new one, `--move` took the old backup and exited 0.

**Cause.** Every later local cluster without a seal counted as a rehearsal.

**Fix.** The owner's directory knows where each local cluster is, and `up` leaves its lock file there. `--move` refuses while a later one that has ever run is in its place, unless it was sealed before the backup's cluster. The owner says that it was a rehearsal by deleting it.

**Not chosen.** A flag that marks a rehearsal would be missing from every directory made so far. Looking for writes in the cluster's log would not help, since a rehearsal writes too.

**Test.** The transcript `restore-after-seal.txtar`, which now tries the move while the new cluster serves.

**Cost.** A rehearsal that has run must be deleted before the move, or `--move` left out. The manual and the error say so.

**Left.** A serving cluster whose directory was moved, against the manual, looks like a deleted rehearsal. So does one that `up` has never started.
