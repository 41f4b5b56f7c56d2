# After a crash and a gap, `--keep` dropped nothing

Found by an independent test of backups.

**How it showed.** An archive that was killed in the first 30 s of a run, and stayed down until it had a gap, kept everything from then on.

**Cause.** A span gets its time with its first file. One that never had a file had none, never counted as old, and stood in front of all others.

**Fix.** A span ends at the next time that the index has, in its own run or a later one. That can only keep log for longer.

**Test.** `TestKeepPassesASpanWithoutATime`, which failed before.

**Cost.** None.
