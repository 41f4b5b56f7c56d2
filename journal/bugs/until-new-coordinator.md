# `restore --until` refused the log of a coordinator enrolled after the backup

An independent test of backups found it: the error asked for a newer cluster file, and no flag took one.

**Cause.** The archive was checked only against the file inside the backup.

**Fix.** It goes by the highest version with the same id and owner among the backup's, the archive's, the owner's and `--cluster`. The archive's copy is renewed at each start, since a site has no other.

**Test.** `TestARestoreGoesByTheNewestClusterFile` in `backup`.

**Cost.** None.
