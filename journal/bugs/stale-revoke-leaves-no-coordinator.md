# A revocation from an old cluster file left no coordinator

Found by an independent test of the operator's tools. It is what the fix of [two-revokes-leave-no-coordinator](two-revokes-leave-no-coordinator.md) had missed.

**How it showed.** One operator's file was from before the second coordinator was enrolled. That operator revoked the second while another revoked the first, and both orders went through.

**Cause.** `revoke` took a key that its file lacked for a client's, and so neither waited for its turn nor looked for a successor.

**Fix.** It asks the witnesses of shard 0 for their coordinators' keys, until one has the key or a majority lacks it.

**What failed.** Treating every key as a coordinator's if the witnesses heard one that the file lacked. An independent test of that showed stale-revoke-bars-client-nowhere: where the unknown one led a shard, a worker was then barred in none.

**Test.** `TestARevocationFromAnOldClusterFileTakesItsTurn`, which failed before. Since orders [name their successors](../revocation-successors.md), it is `TestRevocationsFromAnOldClusterFileLeaveACoordinator`.

**Cost.** A new query, and one question more to revoke a client. If shard 0's witnesses are all silent or of the last release, the file alone decides, as before.
