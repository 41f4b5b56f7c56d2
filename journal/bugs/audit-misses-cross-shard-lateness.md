# The audit missed late calls across shards

An independent test of evidence made 100 transfers over four shards, all slower than the reply time. The audit counted 4.

**Cause.** It timed each shard's round as a call of its own.

**Fix.** A frame marks the operations that are rounds of a longer call. When that call ends, its worker reports the time of all its rounds at its home, and the audit counts it there, once.
The worker takes off each wait from a receipt to its grant. The audit adds back what was no wait for a lock: to the call at its home, and elsewhere as a late reply if that alone is one.

| lost on paper | because |
|---|---|
| carrying the time so far into the last round | No round knows that it is the last. A condition may fail, and the pins are written side by side. |
| joining the shards' logs in the audit | Shards replay at their own pace, so it needs unbounded memory. Nothing in the log links the rounds of a read. |

A request that was sent again for a stale cite, or in a new session, began its time afresh. It keeps it now, and the first try is not counted.
A wait for a key's own limits is still nobody's delay.

**Tests.** `TestTheAuditCountsCallsAcrossShardsAsWorkersDo` in `e2e`, `TestACallOfSeveralRoundsCountsOnce` in `audit`, and `TestAnApplyThatIsSentAgainIsTimedFromItsCall` in `session`.

**Cost.** A call across shards takes about 6 bytes more, and one more turn of its home's session. A frame ends 2,048 operations after its first such round.
Calls of older clients are [still counted round by round](audit-counts-old-clients-by-round.md). A provider can add up to a reply time to each later shard's queued grant without it counting.
