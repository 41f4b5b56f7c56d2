# `run --once` can run a job twice

Found by an independent review of the manual's limits. **A part of it is open.**

**How it shows.** The job succeeds, and `run` dies or loses its lock before it has recorded that. The id is still free, so the next `run` does the job again.

**What is fixed.** A `run` that had only lost its lock gave up with status 74, though it knew that the job had ended in time. It now takes the locks again, and records the success. It does the same after an unknown outcome.
If another host has done the job meanwhile, it says so. A `run` that wakes from a pause also believes a guard that has already reported a success.

**Test.** `TestTheJobIsItsWholeProcessTree`, "a success is recorded though the lock is lost just after it".

**Cost.** Such a `run` waits behind the lock's next holder.

**What is open.** The job's last act and the record are on different machines, so a crash can fall between them. The cluster then sees just what it sees of a `run` that died before its job did anything.
Whatever the next `run` does is wrong for one of the two: it does a finished job again, or never does an unfinished one.

**The attempt.** A build of about 50 lines saved a second id before each start, and a third after each failure. A `run` that found a start with no failure refused, with status 74. Each row is one trial on real processes, with a second `run` of the same id:

| the first `run` | payments today | with the marks |
|---|---|---|
| is killed after the job has paid | 2 | 1 |
| is killed before that | 1 | 0 |
| loses its lock before that | 1 | 0 |

So it ends this bug, but only by ending the promise that a job which has not succeeded is run again. That is why the manual starts the job on every host, and each reboot or lost lease during a job would now stop it everywhere, for good.
Nor does it make a repeat safe, since a job that pays and then fails is still run again. It was not kept.

No rule keeps both promises. A job runs at least once, and only writes with ids of their own happen exactly once. `test/known/run-once-runs-twice` shows it.
