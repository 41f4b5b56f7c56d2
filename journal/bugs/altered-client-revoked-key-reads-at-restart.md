# A restarting witness gives its log to a revoked key

**Found by** an independent test of permissions. A program with a revoked key kept asking, and got names and values while the witness replayed its log.

**Cause.** Fetches were served during the replay, and judged by a ledger that had not reached the revocation.

**Fix.** No client gets the log or a checkpoint until the replay has ended. It is told that the witness is not serving, so it asks another. Nodes are still served early, which shortens an outage, so a revoked coordinator that is still in the cluster file can get the log from before its revocation, which it was sent anyway.

**Test.** `TestAWitnessGivesNoClientItsLogUntilItHasReplayedIt`.

**Cost.** A backup or an archive cannot use a witness that is still replaying.
