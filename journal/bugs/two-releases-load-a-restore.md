# Sites that load a restore with different releases start from different states

**Found by** an independent test of the operator's tools.

**Promise.** An honest coordinator is never convicted, and mixed releases make no evidence against anybody ([upgrade.md](../../docs/upgrade.md#if-releases-are-mixed)).

**How it showed.** A backup of 0.4.0 was restored. One of three sites ran `restore --dir` with 0.4.0, and was upgraded before it started. `status` called all three good. At the first write, that witness signed a finding against the honest leader and exited.
With two such sites the leader was shown as `CHEATED`, and the cluster was down.

**Cause.** `ledger.Restored` now raises the floor of versions, so the two releases make different states from one backup. The cluster's id and the hash of batch 1 are the same for both, so nothing refuses either.

**Open.** No fix has been tried.

**Case.** [test/known/two-releases-load-a-restore](../../test/known/two-releases-load-a-restore)
