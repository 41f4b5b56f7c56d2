# One damaged file of old log hid every later job

**Found by** an independent test. [The fix for lost tables](lost-table-hides-a-job.md) had caused it.

**How it showed.** In an archive without a book, one bit went bad in an early file of log that had no table. `job` and `audit --job` then failed for a job two saved states later, which 0.6.0 showed.

**Cause.** Log that cannot be read had become a place where any job may be. Both searches go oldest first, and ended at the first replay's error.

**Fix.** The archive marks the errors of its own files, as `ErrUnreadable`. Such a replay is now a gap up to the next saved state, where the search goes on. `job` exits 1 if the gap is after the last use, and `audit --job` prints a `GAP`. If the job is not found, the error names the file. A replay that fails in another way, as on a false result, still ends the search.

**Tests.** `TestLogThatCannotBeReplayedIsAGapInTheSearchForAJob` and `TestAJobsSearchGoesOnPastLogThatCannotBeReplayed`.

**Cost.** Each look-up in such an archive replays up to the damage, and `job` also replays the span after it.

**What is left.** With a profile, damage after the newest state is still an error, since the witnesses' log is replayed from that state. So is damage in the search for the start of a job that was called off, since it may hide that start.
