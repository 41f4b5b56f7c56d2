# New witnesses filled their disks while they waited for a change

**Found by** an independent test. Two new witnesses followed the log while the third site was late. They wrote no checkpoint, and their first one no longer fitted. The shard stopped, and they died at each start.

**Cause.** A learner puts checkpoints off until the log is four times the state. Only the witness had a rule about the disk's room, in its own `MaySave`.

**Fix.** [That rule](../room-for-a-checkpoint.md) is now the replica's, and no owner can put it off.

**Test.** `TestAWaitingNewcomerKeepsRoomForItsCheckpoint`.

**Cost.** A newcomer on a small disk writes checkpoints while it catches up.
