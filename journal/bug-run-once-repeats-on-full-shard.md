# On a full shard, every host did a `run --once` job

Found by an independent test of the commands.

**How it showed.** Three hosts each ran the job, and then each exited 74.

**Cause.** A full shard grants the lock on a new id, and refuses only its commit.

**Fix.** With the lock held, `run` asks the witnesses whether the id's shard is full, and takes the first answer from one that keeps up. If so it exits 125 before the job starts.
If the shard fills during the job, the refused commit ends the grant, so `run` takes the lock again and tries every tenth of a lease. A host that gets the lock in between does not start.

**Test.** `TestAFullShardServesOnAndEmpties`, with a job that starts before the shard fills and one that starts after.

**Cost.** One more query of the witnesses for each job. Another host can still start in the instant between the last refusal and the next grant, if room returns just then or no witness answers it. The first then exits 74, as when it loses its lock.

**What failed.** At first `run` also asked before its commit, and waited there for room. That [cost the lock](bug-run-once-asks-until-lock-is-lost.md) and [mistook an outage for room](bug-run-once-takes-outage-for-room.md).

**Not built.** Letting a full shard take every held id would let any key grow it without bound.
