# On a full shard, every host did a `run --once` job

Found by an independent test of the commands.

**How it showed.** Three hosts each ran the job, and then each exited 74.

**Cause.** A full shard grants the lock on a new id, and refused only its commit.

**Fix.** With the lock held, `run` asks the witnesses whether the id's shard is full, and takes the first answer from one that keeps up. If so it exits 125 before the job starts.
Under rules 2, a shard that fills later still takes a commit that only spends ids which were asked for before then. Those take less room than their tickets did.

**Tests.** `TestAFullShardRecordsAJobThatBeganBeforeItFilled`, and `TestAFullShardServesOnAndEmpties` with jobs that start before the shard fills and one that starts after.

**Cost.** One more query of the witnesses for each job, and 8 bytes in a checkpoint. If no witness answers that query, the job starts, and its status is 74 if the shard was full.

**What failed.** Two fixes in the client alone. Asking again before the commit [cost the lock](run-once-asks-until-lock-is-lost.md) and [mistook an outage for room](run-once-takes-outage-for-room.md).
Taking the lock again after a refusal [lost its place](run-once-loses-its-place-when-full.md). Letting a full shard take every held id was not built, since any key could then grow it without bound.
