# With one shard down, half of all `Open` calls failed

Found by an independent test of shards.

**How it showed.** With one of two shards dead, `Open` and the commands failed at random, also for records of the healthy one.

**Cause.** `Open` waited for the leader of one shard, picked by the client's id.

**Fix.** After 300 ms it also asks for a lock, in one more shard every 100 ms, and the first answer ends the wait. Asking all at once would open 64 sessions for every command.

**Test.** `TestAClientOpensWhileAShardIsDown`, which failed before.

**Cost.** None while the first shard answers.
