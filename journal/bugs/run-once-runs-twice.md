# `run --once` could run a job twice

Found by an independent review of the manual's limits.

**How it showed.** The job succeeded, and `run` died or lost its lock before it had recorded that. The id was still free, so the next `run` did the job again, with status 0.

**Cause.** The job's last act and the record are on different machines, so a crash can fall between them. The cluster then saw just what it saw of a `run` that had never started.

**First fix.** A `run` that had only lost its lock gave up with status 74, though it knew that the job had ended in time. It takes the locks again, and records the success. It does the same after an unknown outcome.
A `run` that wakes from a pause also believes a guard that has already reported a success. The crash itself was left open, on purpose.

**Fix.** `run` saves a mark before the job starts. A later `run` that finds a start with no ending exits with 71, unless it is given `--again`. [run-marks.md](../run-marks.md) has the design, and why the earlier decision was reversed.

**Tests.** `TestAJobThatMayHaveRunWaitsForAPerson`, whose first row replaces the known case. That case needed its repeat to exit with 0. `TestTheJobIsItsWholeProcessTree`, "a success is recorded though the lock is lost just after it".

**Cost.** A reboot or a lost lease during a job stops that job on every host until a person has looked.

**What is left.** A job that pays and then fails is still run again. It finds 1 in `LOCKLEDGER_REPEAT`. A job whose `run` died before the upgrade has no mark.
