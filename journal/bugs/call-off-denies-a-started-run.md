# `call-off` exited with 0 for a job that `run` may have done

**Found by** reading what the [marks](../run-marks.md) had left, and then shown on real processes.

**How it showed.** A job paid, and its `run` was killed. The next `run` exited with 71, but `call-off` exited with 0. An operator would take the payment for stopped, and make it another way.

**Cause.** It read only the job's own id, which is free until a success is recorded.

**Fix.** It stops the job first, and then reads the marks. If the last is a start, it exits with 71, also on a repeat. If it cannot read them, the status is 74, or 66 if their shard has forgotten that date.
It needs no lock for that: a `run` holds the job's id, so the call-off has waited for it, and a `run` that has lost its lock starts nothing.

**Not chosen.** Reading the marks in the library's `CallOff` would give every worker's call-off two more rounds and a second shard, for ids that only the command `run` marks.

**Test.** Three rows of `TestAJobThatMayHaveRunWaitsForAPerson`, of which two failed before.

**Cost.** The command takes two more rounds, and its answer waits for the marks' shard. The job is stopped before that.

**Later.** The choice above was wrong, and [every call-off now reads the marks](library-call-off-denies-a-started-run.md).
