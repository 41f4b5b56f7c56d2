# `up` put an older cluster file back

Found by an independent test of operating a cluster.

**How it showed.** The owner signed a lower tolerance and gave it to every node. The next `up` overwrote all those copies with version 1.

**Cause.** `up` hands out `DIR/cluster.json` at every start, and the owner's commands change only the owner's copy.

**Fix.** `up` first takes the highest version that the owner or any member in the directory has, for the same cluster and owner. A coordinator in it that has no directory there runs elsewhere, and is not started.

**Test.** `owner.txtar`, which failed before.

**Cost.** None.
