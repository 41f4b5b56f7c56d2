# The audit counts an older client's call round by round

Left by the fixes for [late calls across shards](audit-misses-cross-shard-lateness.md) and for [calls that time out](audit-counts-timed-out-call-twice.md).

**How it shows.** A client of the last release reads from two shards, in 15 ms each. With a reply time of 20 ms, the audit counts two prompt calls and no late one.
And if its call timed out, the audit counted a late write and a late release too.

**Cause.** Only newer clients mark their rounds, and report the whole call.

**Fix of the double count.** A frame says which parts its worker had. A release that was signed before its request's grant had arrived is that of a call which gave up, and the audit takes it as if it were marked.
On real processes, with the released program, one call that held a lock and three that timed out counted 4 releases before, and count 1 now.

**No fix is possible for reads.** Such a client signs nothing that links a read's rounds: its sessions in two shards share only a key, as all of a service's workers may.
Take two reads at once, each of 15 ms in either shard. They leave the same signed frames as four reads of one shard each, but only the former are late.
A write's later rounds do name their home. Joining those across the shards' logs was not built: shards replay at their own pace, so it needs unbounded memory. So the release of a home that was granted still counts, if the call then gives up in a later shard.

**Tests.** `TestAnOlderClientsCallThatTimedOutCountsOnce` and `TestAnOlderClientsReleaseCountsOnlyIfItHadTheGrant` in `audit`, which failed before. `TestAnOlderClientsCallAcrossShardsCountsOnce` is expected to fail.

**Cost.** An audit keeps one more map entry for each request under way.

**Closed in 0.4.0.** Nodes [refuse those clients](../one-release.md), so no new log has such calls. An audit of log that they wrote still counts them by round, for the reason above.
