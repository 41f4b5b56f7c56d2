# Feed readers exhaust the agent's files

**Found by** an independent test of the change feed.

**How it showed.** 250 callers followed the feed through an agent with 1,024 files, on four shards and five witnesses. The agent could not accept a holder's `Renew` in time, and the lock passed on.

**Cause.** Each reader dials every witness of every shard. `checkFiles` counts one file a call, and only at accept, so those links eat the holders' reserve.

**Fix.** All of a `Client`'s readers share a pool of links (`ask.Pool`), and each borrows one for a single question. The pool keeps within an eighth of the process's open files. That also covers Go programs, and spares the witnesses' files.

**What lost on paper.** Reserving each reader's files before it dials would have let that agent serve three readers.

**Cost.** Beyond that many links, readers take turns.

**Test.** `TestACrowdOfCallersSharesAFewLinks`.
