# An inner `run --once` in another PID namespace recorded half a job

**Found by** reading the limits of [nested-run-records-half-a-job](nested-run-records-half-a-job.md).

**How it showed.** Under `run a -- unshare -Urpf --mount-proc run --once j j -- job`, the outer `run` was killed, and the job exited with 0 on its guard's SIGTERM. The inner one recorded a success and the repeat was skipped, 10 times of 10.

**Cause.** An inner `run` learns that the job was stopped from the name of the outer guard's process. In a namespace that process is not in `/proc`, and macOS has no `/proc`.

**Fix.** Each guard already puts a mark in its job's environment. A `run` that has more marks than guards among its ancestors knows that one is hidden. If it gets a signal to stop and its job then exits with 0, it gives 76 and leaves the job's [start marked](../run-marks.md). The same ten runs then all gave 76.

The check is in `run` itself, and not in its guard: the outer guard reaches `run` before the job, and so does a signal to the group, which the guard has left.

| exact ways, dropped on paper | why not |
|---|---|
| An inherited pipe that the outer guard closes | Python's `subprocess` and many others close descriptors. |
| A file or a socket that the environment names | A sandbox usually has its own mounts and network too. |

**Test.** `TestARunThatCannotSeeTheOneAroundItTrustsNoSuccessAfterSIGTERM`. Two of its cases failed before. It sets the mark by hand, since not every user may make a namespace. On macOS the change was only compiled.

**Cost.** Such a `run` cannot tell an operator's signal from the guard's, so a job that finishes whole after one also waits for a person.

**What is left.** A sandbox that also clears the environment leaves the inner `run` no sign of the outer. The manual says that `run` cannot stop work in a container.
