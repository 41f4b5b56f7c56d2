# Small node passes its memory (open under 400 MiB for each shard)

Found by an independent review of what the journal and the manual admitted.

**How it showed.** With under 2.5 GiB for each shard, a node's [budget](../../docs/sizing.md#the-budget) added up to more than its memory, so it could be killed if every part filled. No real node was seen to be.

**Cause.** Each buffer has a least size, and those come to 24 MiB and 128 for each shard. The other parts kept their shares regardless.

**Fix.** The records and the allowance get what the buffers leave, down to two fifths of their shares. The parts now fit from 400 MiB for each shard.

**Cost.** One shard's data may take 973 MiB of 2 GiB, where it had 992. It has 418 of 1 GiB, where it had 480, and 80 of 400 MiB, where it had 168. The allowance shrinks in proportion, and the manual's counts of locks and sessions were scaled by that.

**Tests.** `TestASmallNodesPartsFitItsMemory`, `TestABudgetsPartsFitTheMemory`, `TestMoreMemoryNeverHoldsFewerRecords`.

**Still open.** Under about 250 MiB, the buffers leave nothing at all for records. Such nodes work under a light load, so refusing to start them would break what works. A whole fix needs smaller messages, or buffers that the shards share. Neither has been tried.
`TestATinyNodesPartsFitItsMemory` is expected to fail.
