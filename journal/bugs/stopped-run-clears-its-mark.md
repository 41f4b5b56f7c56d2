# `run --once` cleared its mark though the job had not failed by itself

**Found by** an independent test of the [marks](../run-marks.md), on real processes.

**How it showed.** In two ways, a job paid twice with status 0.

- Under `run a -- run --once j j -- job`, the job paid, and the outer `run` was killed or lost its lock. Its guard stopped the job with SIGTERM. The inner `run` saw a failure, and cleared the mark.
- After a 71, `--again` was given a program that could not start, or was interrupted. That cleared the doubt too. An operator who gives `--again -- true` has found that the job is done, and the next plain `run` did it again.

**Cause.** Every status but 0 counted as the job's failure, unless this `run` had itself lost its lock. The inner guard asked whether an outer one had stopped the job only after a success.

**Fix.** The guard asks that after any status, and gives 76. A `run` that [cannot see the outer one](hidden-run-records-half-a-job.md) keeps the mark after any signal to stop.
A repeat of a job in doubt clears the mark only if `run` had no signal to stop, and the status is the program's own: under 125, and not 76.

**Not chosen.** No failed repeat need clear the doubt, which is simpler. But a person has then said that the job is not done, and its retries would each need one.

**Tests.** Four more rows of `TestAJobThatMayHaveRunWaitsForAPerson`, which failed before.

**Cost.** A repeat that itself exits with 76, or with 125 or more, needs `--again` once more.

**What is left.** A first run that an operator or a clean shutdown stops with a signal has failed in `run`'s sight, and is run again, as the manual says.
