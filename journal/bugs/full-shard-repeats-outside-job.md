# On a full shard, each delivery of a job that acts elsewhere ran it

**Found by** an independent test of jobs and ids.

**How it showed.** A full shard granted the id, and then refused `MarkDone` and `MarkFailed` with `ErrFull`. Five deliveries sent five letters.

**Cause.** Room for an id was checked when it was saved, which is after the job has acted. [Only `run` had a check of its own](run-once-repeats-on-full-shard.md), which asked a witness.

**Fix.** Under rules 4 room for an id is checked before it draws a ticket, and never afterwards. A full shard answers `NoRoomForID`, unless the id is spent or has a ticket already. That is an answer of its own because a pin takes `Full` for a warning. `run` has lost its check.

**Test.** `TestAFullShardRecordsEveryJobThatItGrants`, under rules 3 and 4.

**Cost.** A full shard still takes the ids that had tickets when it filled, each of which takes less room than its ticket did.
