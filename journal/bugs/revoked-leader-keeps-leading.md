# A revoked coordinator went on leading

Found by an independent test of operating a cluster.

**How it showed.** The standby reached one witness of three. `revoke` of the leader succeeded, the leader went on handling writes, and `status` showed it as leading.

**Cause.** A revocation only made witnesses prefer another leader, which does nothing if none answers. `revoke`, `status` and `NoStandbyCoordinator` took one witness's word that a standby was up.

**Fix.** Witnesses countersign nothing after the batch that revokes its leader, offer it nothing, and name it to no client. Waiting for the revocation to be settled would have left the moment to the leader.
A coordinator counts as up only if a quorum hears it, or all the witnesses that answer. `status` says "revoked" before anything else.

**Tests.** `TestARevokedLeaderStopsThoughNoOtherCanLead`, `TestACoordinatorMayLeadOnlyIfAQuorumHearsItAndItIsNotRevoked`, and a case in `deploy/alerts_test.yml`.

**Cost.** If the last standby fails between the command's check and the order, the shard waits for another coordinator.
