# Dated jobs refused for long

Found by an independent review of what the journal and the manual admitted.

**How it shows.** If most witnesses' clocks are far ahead for longer than the retention, while jobs run, every dated job gets `ErrTooOld` until that time comes.

**Cause.** The shard kept only the latest date that it had forgotten, and refused all up to it, so as to pay none twice.

**Fix.** Under rules 4 a shard also keeps the dates over which its time of day has leapt, as up to 16 gaps in the horizon (`ledger/gaps.go`). The time before its first certificate is one too. A forgotten id takes its date out of them. Mended clocks come back into a gap, where no id has been forgotten. Restores carry the gaps.

**What lost on paper.** Opening a gap only when the clocks go back would take back a "too old", which is final. Keeping the ids until the log's age catches up would do so after every real outage too, since the log cannot tell one from a leap.

**What no fix can do.** When the true time reaches the dates of the forgotten jobs, new ones are refused until those have passed. Nothing is left that tells them apart. The same holds for clocks that crept ahead with jobs at every date.

**Tests.** `TestNewDatedJobsRunOnceTheClocksAreMended`, with a restart and a restore, and `TestLeapingClocksPayNoJobTwiceAndTakeBackNoTooOld`. The model in `models/ids/dated` has no gaps.

**Cost.** Up to 16 comparisons for each forgotten id, and an item in checkpoints.
