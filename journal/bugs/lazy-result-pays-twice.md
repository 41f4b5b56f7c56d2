# The wrappers refused a job that had run, and so it was paid again

Found by an independent test of the wrappers. The fix of [generator-job-spends-its-id](generator-job-spends-its-id.md) had brought it in.

**How it showed.** A job paid outside lockledger, set nothing and returned `agent.names(...)`. `update` said that it had not run and left its id free, so three deliveries paid three times.

**Cause.** The wrappers guessed from the result's type whether the job had run. But its work may come before a generator or be in it. A refusal repeats the first kind, and a commit drops the second.

**Fix.** If nothing is set and the grant is open, `update` reads the generator to its end under the locks, and then commits. That is right for both kinds. If it raises, the job has failed.
TypeScript says "has not run" only of a generator function, which it does not call. Python never says it. Python still refuses [some results](refused-result-pays-twice.md).

Reading the code showed two more faults. A job that had itself committed could be told that nothing was committed. And in Python, another thread's `set` could pass its check just before a commit, and be neither saved nor refused. A lock now orders the two.

**What was ruled out.** Refusing only results that hold the grant: TypeScript cannot see that, and a generator that pays without using the grant would spend its id unrun.

**Tests.** `test_a_job_that_returns_a_generator_is_paid_once` and the four after it, and three like them in TypeScript.

**Cost.** Such a result is read sooner, and is held in memory. One that never ends, or waits for the job's own locks, now keeps `update` from returning.
