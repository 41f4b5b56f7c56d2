# A command with a node's directory deposes the leader

**Found by** an independent test of operations. Five runs of `status --profile` with the leader's directory caused five failovers. With a witness's, it called a healthy shard down.

**Cause.** The command dialled as that node, and witnesses prefer a node's newest link. Only commands that open a session checked the role.

**Fix.** The one function by which every command reaches the cluster refuses a node's directory, before it dials.

**Test.** `up_faults.txtar`.

**Cost.** A node's host needs a reader's profile to run `status`.
