# A restore forgot the versions of deleted records

Found by an independent test of the operator's tools.

**How it showed.** A record was written twice and deleted, all before the backup. In the restored cluster its version was 0, so versions from before the backup came again, and `IfVersion(0)` held.

**Cause.** A restore loaded only records with a value. That was meant, as the way to free deleted names, but the manual also said that a restore keeps versions and that 0 means never written. The stronger promise stands.

**Fix.** A restore loads deleted records too. Backups of format 2 have always had them, in their checkpoints. `--forget-deleted` does what a restore did before. Deleted records are now also [forgotten after the retention](../deleted-records.md).
Sites that loaded different records would hold two states for one position. So the owner's choice is in the cluster's id: sites need no flag, and one with the earlier release refuses a cluster that keeps deleted records.

**Tests.** `TestApplyThroughAFailoverAndARestore` and the transcript `deleted.txtar`, which failed before.

**Cost.** A restored shard needs about 220 bytes for each deleted name, as the old one did.
