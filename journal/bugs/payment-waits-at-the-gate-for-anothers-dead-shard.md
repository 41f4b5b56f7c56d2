# A payment waited at the gate for a dead shard that it did not need

**Found by** an independent test of [the gate for posts](../room-for-posts.md), which caused it. No release had it.

**How it showed.** Shard 1 was down, and payments over shards 0, 1 and 2 waited. Shard 0 paused for 3 s. A payment over shards 0 and 2 that began in the pause waited until its deadline, while later ones passed.

**Cause.** All jobs that waited for a silent shard stood in one line, and its first waited for shard 1.

**Fix.** There is a line for each silent shard.

**Test.** `TestAJobWaitsOnlyForItsOwnSilentShards`.

**Cost.** None.
