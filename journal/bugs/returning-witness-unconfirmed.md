# A returning witness found nobody to confirm it

**Found by** an independent test of disks. One of five witnesses was killed, and another was restarted while it was away. After two more kills the first returned, with its disk and marker, and stayed `resuming`. The shard was down.

**Cause.** Which runs a witness confirms was kept only in its process. The restarted one had never heard the absent run, and with f+1 down every survivor's confirmation is needed.

**Fix.** The marker also lists the runs that its owner would confirm, and is rewritten whenever that changes, before any message. A new process adopts the list only once its own run has been confirmed.
While it waits, it strikes out runs that it hears to be replaced. A process that recovers, or is vouched for, drops the list.

**Why that is safe.** No run may resume once a later run of the same witness has been good. Take the first that does. The later run became good by a new-view batch, whose view changes all list it.
If those were f+1 from good peers, each had struck the old run from its marker, and an older marker of theirs cannot have resumed, since this is the first case. That leaves f−1 to confirm.
If they were from all witnesses, with one roll, then every peer has heard every later run, and no old marker finds a first confirmation.
This is an argument only: `models/epochs` still has peers that forget everything when they restart.

**Tests.** `TestRestartedPeerStillConfirmsAWitnessThatWasAway` fails without the fix. `TestStaleMarkersDoNotConfirmEachOther` fails if the list counts before its owner is confirmed,
and `TestMarkerForgetsARunThatWasReplacedWhileItsOwnerResumed` if it is not kept up meanwhile.

**Cost.** Eight more bytes of marker for each witness. A marker of the previous release is read as having no list. A survivor that has rebooted still cannot confirm an absent run, as the promise allows.

**Dropped on paper.** Learning confirmations from other peers needs a new message, and races with a new run's being listed.
A first version rewrote the marker in the usual way while resuming. That also notes on the disk that its marker is on this machine, which would have let `--vouch` pass for a disk that had come back from another one. Hence `AmendMarker`.
