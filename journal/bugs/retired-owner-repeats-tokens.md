# A retired owner's directory still restored

Found by an independent test of the owner's key.

**How it showed.** After `members change --new-owner`, the old directory and the new one each restored a backup as incarnation 1, and the later cluster's tokens were lower.

**Cause.** The order copies the count of incarnations, and nothing stopped the original. Only the new directory is told that the order took effect.

**Fix.** At most one of the two counts. The old one stops as it signs the order, and starts again only when a file shows that the order can no longer take effect.
The new one starts when a file shows its key as the owner's. Without that half, the heir of a withdrawn order would repeat the bug.
If the cluster is lost in between, the new directory takes `--above`, as after the loss of the old one.

**Test.** The transcript `restore-newest.txtar`.

**Cost.** No rehearsal while such an order waits.
