# Calls that waited for a dead shard filled the agent

Found by reading the [fix that lets calls wait](waiters-give-up.md), which made it last.

**How it showed.** With `--max-grants 3` and three calls waiting for a dead shard, every call to a healthy shard was `unavailable`. With 128 open files, 120 waiters over JSON did the same.

**Cause.** Calls wait through an outage, and all shards share both limits.

**Fix.** The agent counts the calls that need each shard. When it is full, it leaves those of a shard whose answers are overdue out of the count for calls to the others.
Files cannot be stretched so, and new calls for such a shard get only the first half.

Cancelling a waiter to make room was the other way. It would cost that its place, or leave an `Apply`'s outcome unknown.

**Test.** `TestWaitersForADeadShardLeaveRoomForTheOthers`.

**Cost.** While a shard is down, up to twice `--max-grants` may be open. Waiters that came before the shard's answers were overdue keep their files.
