# Dated jobs refused for long (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** If most witnesses' clocks are far ahead for longer than the retention, while jobs run, every dated job gets `ErrTooOld` until that time comes.

**Cause.** The shard keeps only the latest date that it has forgotten, and refuses all up to it, so as to pay none twice.

**Test.** `TestNewDatedJobsRunOnceTheClocksAreMended`, which is expected to fail. No fix has been tried since the review.
