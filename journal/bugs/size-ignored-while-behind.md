# An archive that was behind ignored `--size`

Found by an independent test of backups.

**How it showed.** With `--size 150MB` and 600 MB of log to catch up on, it dropped nothing and filled its disk.

**Cause.** Log is dropped up to a saved state, and the archive took only a checkpoint that it had already passed. Witnesses offer only their latest, which is ahead of an archive that is behind.

**Fix.** It saves the latest checkpoint wherever that is, and begins a span when the log gets there. If it is over its size before then, it goes on from that checkpoint at once. That loses nothing
that it would have kept, since the whole span would be dropped on arrival.

**Test.** `TestAnArchiveThatIsBehindKeepsToItsLimits`, which failed before.

**Cost.** None. It can still pass its size by one file of log and one state for each shard.
