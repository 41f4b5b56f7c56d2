# Small node passes its memory (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** With under 2.5 GiB for each shard, a node's [budget](../../docs/sizing.md#the-budget) can add up to more than its memory, so it can be killed if every part fills.

**Cause.** Each buffer has a least size, and those come to 24 MiB and 128 for each shard. The test shows the sum at 400 MiB, and kills no real node.

**An attempt, which was undone.** The records and the allowance got only what the buffers left. The sum then fitted from 400 MiB for each shard, but under about 250 MiB the buffers leave nothing, so the bug stayed.
One shard's data fell from 480 to 418 MiB in 1 GiB, and from 168 to 80 in 400 MiB. The case `burst-of-writes-passes-memory`, which keeps 120 MiB on such nodes through a burst, could no longer load its data.
So clusters that work would have been full after an upgrade.

**Not tried.** Smaller messages, or one pool of buffers for all shards.

**Test.** `TestASmallNodesPartsFitItsMemory`, which is expected to fail.
