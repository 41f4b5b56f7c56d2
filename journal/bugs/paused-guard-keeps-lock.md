# `run` kept its lock for good if its guard alone was paused

Found by reading.

**How it showed.** After SIGSTOP to the guard, the command ended, and `run` went on renewing its lease.

**Cause.** Only the guard sees the command end, and it is in no job that a shell would continue.

**Fix.** `run` sends its guard SIGCONT once in each lease.

**Test.** `TestSignals`, "a guard that was paused alone goes on".

**Cost.** None.
