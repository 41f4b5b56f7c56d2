# A waiter with no room loses its place

Found by a review of the fix for [growing-values-drop-sessions](growing-values-drop-sessions.md).

**How it shows.** In the simulator, one client waits to write two records, and another then waits to read the second. Both values grow. The reader gets that record first, which breaks the order of receipts.

**Cause.** A grant for which its session had no room was refused, and the client asked again with a new ticket.

**Fix.** The grant is put off, and the ticket stays (`ledger/swamp.go`). The session is told, and acknowledges its parts at once. Each batch tries again after its frames are booked, beginning with the session that has gone longest without such a grant.

This design had lost on paper, for two reasons:

- The lock rules would grant a new reader ahead of a stalled one. So that reader gets no ticket yet: it is answered `Overloaded`, and asks again. A writer queues as usual.
- Everybody waits for one slow client. But so they do for any holder. A client that makes no room for its lease and 10 s is still sent back, which also ends any wait for room that only waiters hold.

**What failed.** Without the word to the session, a client with under a MiB unread acknowledged only at its next renewal, and the record stood idle until then.

**Tests.** `TestAWaiterWithNoRoomKeepsItsPlace`, `TestNobodyPassesAStalledReader`, `TestAClientThatNeverReadsStallsNoRecordForGood`. `TestPartStopsGrowingOnceNoMessageHoldsIt` had expected a later reader to pass at once. It now expects that one's grant after the first reader's, which loses no ticket.

**Cost.** A queue can wait for a swamped client's link. Checkpoints have an item for each such session.
