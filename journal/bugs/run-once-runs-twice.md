# `run --once` can run a job twice

Found by an independent review of the manual's limits. **A part of it is open.**

**How it shows.** The job succeeds, and `run` dies or loses its lock before it has recorded that. The id is still free, so the next `run` does the job again.

**What is fixed.** A `run` that had only lost its lock gave up with status 74, though it knew that the job had ended in time. It now takes the locks again, and records the success. It does the same after an unknown outcome.
If another host has done the job meanwhile, it says so. A `run` that wakes from a pause also believes a guard that has already reported a success.

**Test.** `TestTheJobIsItsWholeProcessTree`, "a success is recorded though the lock is lost just after it".

**Cost.** Such a `run` waits behind the lock's next holder.

**What is open.** The job's last act and the record are on different machines, so a crash can fall between them. The cluster then sees just what it sees of a `run` that died before its job did anything.
A mark saved before the job starts would let it refuse both. But then no other host would take over from one that has crashed, which is what `run --once` on every host is for, and each crash would need an operator.
So a job runs at least once, and only writes with ids of their own happen exactly once. `test/known/run-once-runs-twice` shows it.
