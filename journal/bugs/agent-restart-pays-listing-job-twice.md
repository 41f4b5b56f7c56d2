# A job that returned a listing was paid twice when its agent stopped

Found by an independent test of the wrappers. The fix of [lazy-result-pays-twice](lazy-result-pays-twice.md) had brought it in.

**How it showed.** A job paid outside lockledger and returned `agent.names(...)`. Its agent got SIGTERM meanwhile. The id stayed free.

**Cause.** `update` read the listing before the commit. An agent that is stopping takes commits, but no new calls.

**Fix.** The wrappers know that their own listing is no part of a job, and return it unread.

**Tests.** `test_a_listing_that_fails_does_not_fail_the_job_that_returns_it`, and its like in TypeScript. Both failed before.

**Cost.** None. A generator of the job's own that wraps a listing is still read first, and a failure in it fails the job.
