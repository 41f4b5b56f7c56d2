# After a long pause, a nested command waited for its own run's id

Found by an independent test of the [fix for long waits](waiting-run-names-wrong-session.md), which has the cause, the fix and the test.

**How it showed.** A `run --once` was paused for 380 s while it waited, and got a different session in each shard. A nested command with the same id then waited for ever.

**Cost.** None.
