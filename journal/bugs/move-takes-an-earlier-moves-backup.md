# `restore --move` took the backup of an earlier move

Found by an independent test of backups.

**How it showed.** A cluster was moved twice by the manual. The second `backup` failed, since the first move's file was still there, and the owner went on with that file. The new cluster lacked every write since the first move.

**Cause.** `--move` checked that the backup was of some sealed cluster, and not that it was of the present one.

**Fix.** It refuses a backup whose incarnation is below that of the owner's `cluster.json`. A move with `--local` leaves that file alone, so it notes its incarnation in `moved`.
The highest incarnation would not do as the measure, since the manual asks for a rehearsal before each move.

**Test.** The transcript `restore-twice.txtar`.

**Cost.** To start a move over, the owner leaves out `--move`. Local moves of earlier releases left no note, and so are not noticed.
