# Wide shared requests that wait across shards freeze their client

**Found by** an independent test.

**How it showed.** Six requests for 16,000 shared locks each waited behind a netting job. Their client answered nothing for up to 1.9 s, and lost an unrelated lock with a lease of 1 s.

**Cause.** A leg was listed as changed once for each ticket that queued. For each of those, the session walked all its claims to see whether one is exclusive: 256 million steps a request.

**Fix.** A request's entries come one after another, so it is not listed again while it is the last on the list.

**Test.** `TestAWideLegIsToldOnceThatItWaits`, which counts 1,000 calls without the fix.

**Cost.** One comparison for each entry. The slowest call beside the six requests now takes about 0.5 s, as it does within one shard.
