# A reader without a cursor got a gap on a healthy cluster

**Found by** an independent test of [two](first-reader-starts-late.md) [fixes](wrapper-feed-starts-late.md), which had turned a late start into a gap.

**How it showed.** On eight shards that took 25 MB of writes a second, the first `changes --follow` or Python `cursor()` got a gap in 5 runs of 6. With 0.4.0 none did.
A Go program got one if it called `Changes`, wrote 6 MB, and began its loop 0.6 s after the call. After 17,000 small writes it got one even though the cluster had had a reader.

**Cause.** A witness's shards share 8 MiB for changes that nobody has asked for. From seven shards on, a share is less than a page, so each page was dropped as it ended.
And `Changes` and the wrappers noted the time of their call, but asked no witness until the loop began.

**Fix.** For 2 s after a page has ended, its shard may use the whole 8 MiB. Go and the wrappers look for their start at the call, in the background. If that fails, the loop asks again about the same instant.

**Tests.** `TestOneOfManyShardsKeepsItsChangesWhileAFirstReaderLinks` and `TestALateLoopGetsNoGap`. Each wrapper has a test that it asks before its loop.

**Cost.** A busy shard with no reader holds up to 8 MiB. That fits its budget for unsaved changes, which it does not use until it has one. A feed that is never read still costs one search for a cursor.

**What is left.** A first reader still gets a gap if one shard's changes pass that limit while it links.
