# altered-client-one-reader-frame-stops-shard

**Found by** an independent review of the core. One frame of 2 MiB from a reader took each leader over 11 s, so the shard changed leader without end.

**Cause.** For each operation that named a request, the ledger prefetched all that request's records: 4,096 steps for nine bytes. The first pass likewise walked all claims for each repeated `Release` or `Commit`.

**Fix.** Only a request's first eight records are prefetched, and the first pass remembers for the batch whether a request is alone. It cannot simply try each request once, as the find suggested: a refused `Commit` followed by a `Release` both run in that pass, and moving the second would change released logs. No result changes, so a shard that is stuck on such a frame recovers on upgrade.

**Test.** `TestRepeatedOperationsCostNoMoreForALargeRequest` runs every verb 40,000 times against a request of one lock and of 4,096, by processor time. Without the fix nine verbs take 2 to 5 s in place of 10 ms.

**Left alone.** Closing a request costs its claims, which its opening has paid for. An `Abandon` makes the next question about orphans sort its session's requests, about 10 ms at the limit, but at most once in a batch.

**Cost.** Requests of more than eight records lose some prefetching when they end.
