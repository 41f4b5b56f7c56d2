# `call-off` exited with 0 for a job that had paid and then failed

**Found by** an independent test.

**How it showed.** A `run --once` job paid, and was then signalled or exited with 1. `call-off` said that it had written nothing and never would.

**Cause.** A call-off looked for the last mark, and took a failure for "never ran". A failure only says that the job may be tried again.

**Fix.** Only the first mark counts, and any use of it is a start. See [calling-off-a-run.md](../calling-off-a-run.md). The search for the last mark is gone from the call-offs of all four languages.

**Tests.** `TestACallOffReadsTheMarksOfEarlierRuns`, directly and through agents, `TestNobodyIsToldThatAStartedJobNeverRan`, and each package's test that an agent cannot hide a run. Three older tests expected nil after a failure, which was the bug.

**Cost.** Calling off a job that has failed gives 71, and its later runs get 66 where they got 67.
