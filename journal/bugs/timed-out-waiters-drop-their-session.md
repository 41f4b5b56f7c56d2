# Waiters that give up together overrun the session's quota

**Found by** an independent test of the Go client.

**How it showed.** 1,000 `Acquire`s of 16 documents of 60 KB timed out together. The session was dropped, an unrelated lock was lost, and the documents were still locked 4 s later.

**Cause.** Each release grants all the values to the next waiter, whose own release follows. `waitsBefore` had counted them only once, and at 63 MiB `weigh` drops the session.

**Fix.** What a waiter will be sent cannot be known when it joins a queue, so each grant is now weighed when it is due (`ledger/swamp.go`, the feature `SwampedWaitersStall` of rules 4).
If the session has 55 MiB on its way, its key 768 MiB, or the allowance is half way to dropping sessions, the grant is put off, and its client keeps its session and its locks. At first the request was sent back instead, which [cost it its place](swamped-waiter-loses-its-place.md).
`waitsBefore` stays as an estimate for admission, and no longer has to be right.

**What lost on paper.**

| design | what is wrong with it |
|---|---|
| Count the value for every waiter. | 270 waiters for one document would shut out all their client's other calls, and values could still grow. |
| Send an unchanged value once in a part, or pace the client's releases and early commits. | Each mends one or two of the four cases. |

**Cost.** Each request and each grant after a wait take a few more comparisons.
A client whose link needs longer than its lease for 55 MiB can still miss its renewals.

**Tests.** `TestAQueueThatPassesAtOnceCostsItsClientNoLock`, `TestWaitersThatAreSentBackAreAllServedAcrossShards`, `TestAWaiterKeepsItsOtherLocksWhenAValueGrows`.
Three tests had used this bug to get a session dropped. `TestPartStopsGrowingOnceNoMessageHoldsIt` now checks both rules, `TestGrantsToDroppedSessionsAreInTheHistory` reads a log of rules 3, beside `TestGrantsToSessionsThatWereDroppedEarlierAreInTheHistory` for rules 4, and `TestDroppedSessionFreesNoOtherShardsLockUnderItsHolder` passes its scaled limit with entries in place of a value.
