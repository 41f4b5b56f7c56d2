# Open clients took a node past its memory

**Found by** an independent test of the limits on sessions. The last release has it too.

**How it showed.** One key opened 12,500 clients and left them idle. None was refused, and witnesses with 256 MiB took 380 MiB.

**Cause.** Links were bounded by open files alone. Their goroutines and TLS buffers, about 28 KiB each, are in no share of the allowance.

**Fix.** A node refuses a client's link while what it cannot collect fills nine tenths of its memory, which is the collector's limit.
Links always get an eighth of the memory, so a node that something else has filled can be relieved. Operators have their spare links, and [a greedy key makes way](leaked-clients-shut-out-other-keys.md).
The same case now stops at 7,100 clients and 227 MiB, and `Open` says "the server has no memory for another client".

**Tests.** `TestLeakedLinksKeepAWitnessWithinItsMemory`, which failed before, and `TestLinksTakeOnlyTheirShareOfTheMemoryThatIsLeft`.

**Cost.** A reading of the monotonic clock for each message of a client. A node that is this full collects garbage all the time, as it did before: reads took 30 to 50 ms on a loaded machine.
A leader that was full before its witnesses was replaced once, as one that new clients cannot reach.

**The second fix.** Records that grew after the links had come still added to them, and a witness with 128 MiB took 145. [Polled links](../polled-links.md) take 12 KiB in place of 28, which alone gave 120 MiB.
But more clients would have passed the limit again, so links now also have a ceiling: an eighth of the memory and 24 MiB, or a quarter if that is less. The case then took 106 MiB.
Its test is `TestRecordsThatFillAWitnessAfterItsLinksHaveKeepItWithinItsMemory`. The price is that an empty node with 256 MiB admits 4,800 clients, where it had admitted 7,100.

**What failed.** Beyond 95% a node closed links that had been silent for 4 s. That [cost holders their locks](shed-links-cost-holders-their-locks.md), and was taken out.

**Dropped on paper.** Counting links against the records' limit would let one leak refuse every key's writes.
