# `Commit` returns before its locks in other shards are free

Found by an independent comparison of the releases' promises. **It is open.**

**How it shows.** A transfer across shards has returned from `Commit`, and another client's `TryAcquire` of its record in the higher shard gives `ErrBusy`. In 0.2.0 the locks were free by then. No read misses the write, and `Acquire` only waits.

**Cause.** Since 0.4.0 the caller [hears at the home's commit](../all-shards-at-once.md). The other shards may write and unlock only after that is certified, which takes them a round.

**The attempt.** We had the request end only once all its shards had. The try was then granted. But in the simulator a transfer took 1.62 and 1.71 times as long in two and four shards as in one, against 1.04 and 1.07.
That fails `TestATransferAcrossShardsTakesTwoRounds`, which is a promise too, so it was not kept.

Keeping both would need a try to ask the holder's home before it answers "busy". That is a new exchange between shards, and was not tried.

**Dropped on paper.** A peek now makes that exchange, so a busy try could peek and then try again. But a try that is rightly busy would take three rounds in place of one.
It would also wait for the witnesses if the committing worker had died, and for a dead home, which is [a bug that we have fixed](try-waits-for-dead-shard.md). Today's answer is at least true: the lock is held.

**Test.** `TestACommitAcrossShardsFreesItsLocksBeforeItReturns`, which is expected to fail.
