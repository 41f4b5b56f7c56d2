# A statement left out the payments before a restore, and exited 0

**Found by** an independent test.

**How it showed.** After a backup and a restore, a statement for a period around them had one line of three and named no gap. `job` for an earlier payment named no missing log.

**Cause.** The reader took a restored log's first batch for the beginning of time.

**Fix.** That exception is deleted. The time before a restore is a gap like that before any archive's start, and a period without `--from` still begins with the log.

**Test.** The script `books-present`.

**Cost.** On a restored cluster, `ErrNoJob` always comes with `ErrGap`, since the job may have ended before the restore.
