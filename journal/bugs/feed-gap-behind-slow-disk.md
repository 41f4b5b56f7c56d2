# The change feed reported a gap behind a slow disk

A witness looked for a page among its recent ones, and then on its disk. A page that had left the first and was still waiting for the second counted as not kept.
With seven shards or more, a shard's share of the memory is under one page, so every page went through that state. Slow disks on all witnesses could then end a reader that was up to date with `ErrGap`.

It now also looks among the pages that wait. The test is `TestAPageThatWaitsForASlowDiskIsNoGap`.
