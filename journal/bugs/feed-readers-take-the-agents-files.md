# Feed readers exhaust the agent's files

**Found by** an independent test of the change feed.

**How it showed.** 250 callers followed the feed through an agent with 1,024 files, on four shards and five witnesses. The agent could not accept a holder's `Renew` in time, and the lock passed on.

**Cause.** Each reader dials every witness of every shard. `checkFiles` counts one file a call, and only at accept, so those links eat the holders' reserve.

**Open.** No fix has been tried.

**Case.** [test/known/feed-readers-take-the-agents-files](../../test/known/feed-readers-take-the-agents-files)
