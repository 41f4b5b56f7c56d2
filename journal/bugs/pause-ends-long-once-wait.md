# A short pause ended a long wait under an id

Found by an independent test of the clients.

**How it showed.** `add --once` had waited for over half the retention when it was paused for 8 s. It queued again, and then failed, saying that its id had been out of reach.

**Cause.** A job that holds its id's ticket makes no looks, so its watch had run out when it lost the ticket.

**Fix.** A call whose watch has run out now [asks the ledger](outage-ends-call-with-id.md). The `add` was saved. On a [busy shard](busy-shard-ends-late-call.md) it can still fail.

**Test.** `TestALateCallGoesAheadOnlyIfItsIDHasNotLapsed`.
