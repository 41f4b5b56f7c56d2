# A client with the newest file hangs on a shard that lags

**Found by** an independent test of changes of members. A change had taken effect in shard 0 and waited in shard 1. A client that was given a copy of the operator's `cluster.json` got no answer from shard 1.

**Cause.** A copied `cluster.json` counts for every shard, so the client trusted a set that had not begun.

**Fix, test and cost.** A late newcomer no longer leaves the shards with different files: see [half-done-change-cannot-be-withdrawn](half-done-change-cannot-be-withdrawn.md).

**What is left.** If a shard's new majority fails just after the decision, such a client still waits until that returns. Copying `shards.json` too avoids it. `TestAClientWithTheNewestFileUsesAShardThatLags` shows the wait, and is expected to fail. Keeping in `cluster.json` only what all shards have reached was rejected on reading. `restore --cluster`, `verify --cluster` and `members record` are given that file, and would silently miss a change that has been decided. A file from `enrol` would still be ahead, too.
