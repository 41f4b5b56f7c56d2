# Small node passes its memory (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** With under 2.5 GiB for each shard, a node's [budget](../../docs/sizing.md#the-budget) can add up to more than its memory, so it can be killed if every part fills.

**Cause.** Each buffer has a least size. The test shows the sum at 400 MiB, and kills no real node.

**Test.** `TestASmallNodesPartsFitItsMemory`, which is expected to fail. No fix has been tried since the review.
