# A wrapper commits a job that hides its own failure

Found by an independent review of the manual's limits. **A part of it is open.**

**How it shows.** A Python or TypeScript job sets its debit, fails at a later step, hides that failure and returns. `update` commits the debit alone.

**What is fixed.** The wrapper knows of some such failures, since it raised them itself: those of `text` and `token` for a record that the grant does not hold. A pool of threads or `Promise.allSettled` could hide them.
They now spoil the grant, [as in Go](hidden-failure-saves-half.md), so the commit gives `invalid_argument` and the id stays free. The agent has always refused a commit with a `set` of such a record.

**Tests.** "a job that hides the refusal of one of its steps is not committed", in both packages.

**Cost.** A job can no longer use that error to find out whether it holds a record.

**What has no fix.** A job whose `zip` met a short list, or that caught its own exception, makes the same calls and returns the same value as a correct job that writes less. Any rule that refuses one refuses the other.
[job-results.md](../job-results.md#what-no-rule-ends) has the rules that were weighed, and why a hidden `StopIteration` is not traced. From Python 3.12, `sys.monitoring` could see that one exception without displacing a debugger. It was not tried, since the short `zip` raises nothing and would remain. `test/known/wrapper-saves-half-a-job` shows it.
