# Behind an agent, an outage of 5 s cost a lock with a lease of a minute

**Found by** an independent test.

**How it showed.** A worker's packets were dropped for 6 s, and its commit gave `ErrLost`.

**Cause.** An agent's sockets had the nodes' timeout of 4 s. A session outlives its link, but grants end with their stream.

**Fix.** They have 70 s, which is above the longest hold. A dead host's waiters [leave with its first hold](hung-workers-waiters-each-block-a-lease.md), so the socket need not find it.

**Test.** `TestAGuestsSocketOutlastsTheLongestHold`.

**Cost.** A dead host's links stay open for 70 s, at an archive's book too. A renewal that was held up counts when it arrives: in one case the holder had exited by then, and its lease of 40 s lasted 82 s.
