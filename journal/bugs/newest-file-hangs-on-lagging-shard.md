# A client with the newest file hangs on a shard that lags

**Found by** an independent test of changes of members. A change had taken effect in shard 0 and waited in shard 1. A client that was given a copy of the operator's `cluster.json` got no answer from shard 1.

**Cause.** A copied `cluster.json` counts for every shard, so the client trusted a set that had not begun.

**Fix, test and cost.** A late newcomer no longer leaves the shards with different files: see [half-done-change-cannot-be-withdrawn](half-done-change-cannot-be-withdrawn.md).

**What is left.** If a shard's new majority fails just after the decision, such a client still waits until that returns. Copying `shards.json` too avoids it. `TestAClientWithTheNewestFileUsesAShardThatLags` shows the wait, and is expected to fail. Keeping in `cluster.json` only what all shards have reached was rejected on reading. `restore --cluster`, `verify --cluster` and `members record` are given that file, and would silently miss a change that has been decided. A file from `enrol` would still be ahead, too.

**Why the client cannot fall back.** ABC becomes ADE, and the client hears only A, B and C, who all say that the shard has not handed over. Two histories look alike to it:

- D and E are down, and ABC still serves.
- B and C certified the stop while A was cut off. D and E serve, out of the client's reach, and somebody has taken the keys of B and C, which have left.

Any rule that uses ABC in the first takes false grants in the second, against which the new file is the one remedy. A's word does not help, since it is honest in both.

| also rejected on reading | why |
|---|---|
| putting the note of `shards.json` inside `cluster.json` | A client that never uses a shard keeps that note for good. A copy of its file would make others trust a set that left long ago. |
| asking the first shard's new witnesses whether the change is complete | Any one member fences a set, so a majority's word shows nothing. It would if fencing needed that majority, which changes rule 9 and its model. Even then it helps only while the failed sites still serve the first shard. |
| failing the call at once | The client cannot tell this from a shard that is down, for which calls wait. |
