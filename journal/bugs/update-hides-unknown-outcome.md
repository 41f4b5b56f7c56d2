# `Update` said that nothing was written, of a saved write

Found by an independent test that followed up leads in the clients.

**How it showed.** An `Update`'s commit met an outage, and it began again. Another job then cancelled their context with its `ErrCondition`, which `Update` returned. The write was saved.

**Cause.** That of [cancelled-job-gives-anothers-outcome](cancelled-job-gives-anothers-outcome.md). The foreign error passed for the cluster's answer about the id, which is the one thing that settles an earlier attempt's doubt.

**Fix.** The same. An ended context no longer matches any answer, so the doubt stands and the result is `ErrUnknownOutcome`.

**Test.** `TestAnotherJobsErrorIsNeverACallsOwn`, which failed before.

**Cost.** None.
