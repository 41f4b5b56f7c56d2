# `members` shows the asker's version for every node

**Found by** an independent test of the operator's tools.

**How it showed.** After `tolerance` or `enrol --role coordinator`, the new cluster file is copied to each node. `members` listed every node with the version of the asking profile, whichever it ran. So a node that had been missed was never marked `OLD`.

**Cause.** A node reported only its set. All versions before the first change of members share one set, and the command filled in its own.

**Fix.** A node reports its file's version.

**Test.** `TestMembersShowsWhichNodesLackACopiedFile`.

**Cost.** One more field in that reply.
