# `up` never reopened a cluster whose worker was revoked

Found by an independent test of operating a cluster.

**How it showed.** After the owner had replaced the first worker's key, each `up` started the nodes, stopped them again and said "not allowed".

**Cause.** `up` learns that the cluster serves by taking a lock with that one key. Its archive depended on the reader's key in the same way.

**Fix.** Both take the first of the three local keys that still works, and "ready" names a profile that does. If all three are revoked, their refusal shows that the cluster serves, and the archive says why it cannot run.

**Test.** `owner.txtar`, which failed before.

**Cost.** None.
