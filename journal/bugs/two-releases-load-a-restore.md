# Sites that load a restore with different releases start from different states

**Found by** an independent test of the operator's tools.

**Promise.** An honest coordinator is never convicted, and mixed releases make no evidence against anybody ([upgrade.md](../../docs/upgrade.md#if-releases-are-mixed)).

**How it showed.** A backup of 0.4.0 was restored. One of three sites ran `restore --dir` with 0.4.0, and was upgraded before it started. `status` called all three good. At the first write, that witness signed a finding against the honest leader and exited.
With two such sites the leader was shown as `CHEATED`, and the cluster was down.

**Cause.** `ledger.Restored` now raises the floor of versions, so the two releases make different states from one backup. The cluster's id and the hash of batch 1 are the same for both, so nothing refuses either.

**Fix.** The half of a restored cluster's id that names the backup now names the rules too. So `restore --dir` refuses files that the owner signed with another release, before it spends the nonce. That holds for 0.4.0 as it is, and for each later change of the rules.

**Test.** `TestTwoReleasesNeverLoadOneRestore`. The first case, with a real 0.4.0, ended with that release's refusal.

**Cost.** A restore that is half done cannot be finished after an upgrade. The owner signs again.

**Rejected.** Changing the hash of batch 1. Both sites would load without a word, spend their nonces, and only then disagree.
