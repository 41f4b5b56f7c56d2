# The audit said that answered repeats had given up

Found in the audit of an upgraded cluster, whose workers had no deadlines. 0.3.0 does it too.

**How it showed.** About 4,000 jobs were repeated, and each was told that it was done. The audit then said that 314 calls "gave up before their client could send them".

**Cause.** A look at the id travels beside the request for the records, and often answers first. The client then released a request that it had not sent yet,
and it counted every such release as a call that gave up.

**Fix.** A call that has its answer, from a look or from one of its shards, takes its unsent requests back without counting them.

**Test.** `TestTheAuditTakesNoAnsweredRepeatForACallThatGaveUp`. Before the fix it counted 136 and 314 such calls in two runs of 6,000 repeats.
