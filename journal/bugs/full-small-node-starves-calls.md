# Long writes delay small calls on small nodes (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Nodes of 400 MiB were 72% full, and 300 clients each overwrote 32 records of 64 KiB. A small write with the same key took 2 to 3 s. With one such client it took 0.25 s.

**Cause.** Such a node [moves only a few MiB a second](../memory-budget.md#long-messages). Where the small write waits was not traced, and no fix was tried.

**Test.** [full-small-node-starves-calls](../../test/known/full-small-node-starves-calls), which is expected to fail. Its first form asked for 4 s, after the review's "many seconds", and did not see that.

It has not shown in four runs since. In the last, the slowest small write still took 955 ms, so the wait is shorter and not gone.
