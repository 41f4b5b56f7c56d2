# The audit counts an older client's call across shards round by round (open)

Left by the fix for [late calls across shards](bug-audit-misses-cross-shard-lateness.md).

**How it shows.** A client of the last release reads from two shards, in 15 ms each. With a reply time of 20 ms, the audit counts two prompt calls and no late one.
Or its call times out on one shard, and the audit counts a late write and [a late release](bug-audit-counts-timed-out-call-twice.md) too.

**Cause.** Only newer clients mark their rounds, and report the whole call.

**No fix is possible for reads.** Such a client signs nothing that links a read's rounds: its sessions in two shards share only a key, as all of a service's workers may. With several reads under way, no audit can say which rounds belong together.
A write's later rounds do name their home. Joining those across the shards' logs was not built: shards replay at their own pace, so it needs unbounded memory.

Its release of a call that gave up looks like any other. Leaving out a release that was signed before its request's answer had arrived was not tried.

**Tests.** `TestAnOlderClientsCallAcrossShardsCountsOnce` and `TestAnOlderClientsCallThatTimedOutCountsOnce` in `audit`, which are expected to fail.
