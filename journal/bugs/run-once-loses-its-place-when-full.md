# On a full shard, `run --once` queued again behind the next host

Found by an independent test of the [fix for full shards](run-once-repeats-on-full-shard.md), which has the fix and the tests.

**How it showed.** The shard filled during a job. Its commit was refused, and `run` asked for the lock again, behind a purge and another host. The purge made room, and that host did the job again.

**Cause.** A refused commit ends its grant, so no client can keep its place.
