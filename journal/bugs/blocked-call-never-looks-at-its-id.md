# Beside a dead shard, a call never looked at its id, and a job was paid twice

Found by an independent test of the [fix for calls that wait for a dead shard](dead-shard-callers-take-turns.md), which caused it.

**How it showed.** A paid transfer was delivered again to the agent, within the retention, while its second shard was down. No try had an answer within its 15 s. The id lapsed in the healthy shard, and a later try paid again.

**Cause.** A call that waited for its shards with nothing held made no looks. The new test showed a second case, which the last release has too: with the id in its first shard, a call first looked after 10 s, so one with a shorter deadline never did.

**Fix.** Every call across shards looks at its ids at once, and then every 10 s, whether it has been sent or not.

**Test.** `TestWaitersForADeadShardAllLetGoAtOnce` delivers a paid job again, early and late in the outage. Each fails without its part of the fix.

**Cost.** One more operation, and no more rounds, for a call across shards whose id is in its first shard.
