# A revoked coordinator can stall a shard

**Found by** an independent test of cheating coordinators.

**How it showed.** A revoked coordinator sent each witness up to five unsigned proposals of 11 MiB a second. Reads nearly stopped, and a change to remove it had not taken effect after 30 s. There was no evidence.

**Cause.** `receiveNewView` parses the body in the witness's own turn, with no prior check of signature or revocation. Each takes about half a second, during which its peers think it down.

**Fix.** The roster lists the coordinators that are revoked or removed, and the shell [skips their batches unread](altered-coordinator-removed-key-fills-witness-memory.md).
A standby that is not revoked could do the same, so `receiveNewView` now parses no body over 16 KiB. An honest one has only view changes.

**Tests.** `TestAStandbysLongOpeningIsNotRead`, `TestARevokedCoordinatorsBatchesAreNotRead`, `TestWhatNoHonestPeerSendsIsSkipped` and `TestTheLargestHonestOpeningFits`. On real processes, calls now stall for 0 ms of 15 s, and the removal takes effect.

**Cost.** A lie that a coordinator sends after its revocation leaves no evidence. Nor does a long body for an epoch that has not begun. Neither is ever run.

**Not built.** Parsing beside the core, one body at a time for each sender, would still give every standby a core and 200 MB of each witness.
