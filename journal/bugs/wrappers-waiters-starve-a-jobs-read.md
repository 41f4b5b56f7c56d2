# Waiting jobs kept a holder's job from reading

Found by an independent test of the wrappers.

**How it showed.** A worker with 256 open files ran two jobs on each of 140 accounts, and each job read a rate with `get`. None had ended after 45 s.

**Cause.** The read had the same share of the open files as the waiting `Acquire` calls, which had filled it and were waiting for the readers.

**Fix.** `Acquire` stops at three quarters of the files, and other calls at seven eighths as before. `Watch` must stay below `Acquire`, or holders alone would keep new jobs out, so it has five eighths.

A call of `get` or `apply` that waits for a held record still has the share of a job's read. Nothing shows which calls are a job's, since it may make them on any thread, or after `acquire`.

**Tests.** "calls that wait for many records leave a holder the files to read", in both packages.

**Cost.** A worker near its limit has a seventh fewer jobs in the records' queues.
