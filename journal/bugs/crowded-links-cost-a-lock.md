# Making way for another key costs a holder its lock

Found by an independent review of what the journal and the manual admitted.

**How it shows.** Nodes with 300 open files took 113 clients of one key, each with a lock. One client of a second key then cost the 100th its lock.

**Cause.** It is the price of [making way](leaked-clients-shut-out-other-keys.md). When every link is a holder's, a node must close a holder's or shut the other key out.

**Fix.** Three things cannot all hold: that one key may have every link, that another key gets some, and that no holder's is closed. We gave up the first, since a refused `Open` loses nothing.
A key may have seven times the links that it leaves free, and the code that closed links is gone. If something else fills the memory later, the other keys may still open a seventh as many as the largest has, within the links' budget.

**Dropped on paper.** Closing only the links of clients without a lock would shut the second key out in this very case.

**Tests.** [crowded-links-cost-a-lock](../../test/known/crowded-links-cost-a-lock) showed the loss, and must now pass. `TestEachKeyLeavesAnEighthOfTheFreeFiles` replaces the test of closing.

**Cost.** A cluster whose workers share one key needs a seventh more open files and memory for links. A third key that leaks gets 11 of 800 links where it got 87, and four such keys leave only the operators' own.
