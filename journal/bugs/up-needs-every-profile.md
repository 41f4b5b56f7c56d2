# `up` fails once a profile has been moved

**Found by** an independent test of operations. With `cluster/operator` moved to where the operator keeps it, every later `up` failed.

**Cause.** Each start gave all three profiles a copy of the cluster file, and took its first lock with the worker's.

**Fix.** Both steps skip a profile that is gone. With all three gone, "ready" means only that every node listens, which is the fix's cost.

**Test.** `up_faults.txtar`.
