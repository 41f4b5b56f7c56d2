# On a full shard, every host did a `run --once` job

Found by an independent test of the commands.

**How it showed.** Three hosts each ran the job, and then each exited 74.

**Cause.** A full shard grants the lock on a new id, and refuses only its commit.

**Fix.** With the lock held, `run` asks the witnesses whether the id's shard is full, and takes the first answer from one that keeps up. If so it exits 125 before the job starts.
It asks again after a success, and keeps the lock until there is room.

**Test.** `TestAFullShardServesOnAndEmpties`, with a job that starts before the shard fills and one that starts after.

**Cost.** Two more queries of the witnesses for each job. If the shard fills in the moment between the last answer and the commit, the status is 74, as when `run` loses its lock.

**Not built.** Letting a full shard take every held id would let any key grow it without bound.
