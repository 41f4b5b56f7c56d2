# `up` says "ready" without its nodes

**Found by** an independent test of operations. A cluster's directory was copied for a trial, and `up` started on the copy while the original ran. It said "ready", and a `put` with the copy's profile changed the original.

**Cause.** `up` took a connection to a node's address for proof that its own child listened there. The children were still loading, and failed on their ports a moment later.

**Fix.** It waits for each child's own line "started", in the part of the log that this process has written. A check for free ports before the start would have left a race between two starts.

**Test.** `up_faults.txtar`.

**Cost.** `up` now depends on one line of the log, which both sides take from one constant.
