# `--safe-to-stop` overlooked a witness that had lost the leader

Found by an independent test of the operator's tools.

**How it showed.** One site of three lost its link to the provider, and still heard the other sites. For 4 s `status` called all three safe to stop. Stopping another witness then stopped the shard.

**Cause.** That witness got the log from its peers, so it was good and did not lag. It said that it heard no coordinator, but the check looked only at links between witnesses.

**Fix.** A witness counts towards the remaining quorum only if it hears the leader. `status` notes that link like any other that is down.

**Test.** `TestAWitnessThatDoesNotHearTheLeaderIsNoSpare`, which failed before.

**Cost.** None. A link that fails in the 400 ms before the question still goes unseen.
