# A waiter with no room loses its place (open)

Found by a review of the fix for [growing-values-drop-sessions](growing-values-drop-sessions.md).

**How it shows.** In the simulator, one client waits to write two records, and another then waits to read the second. Both values grow. The reader gets that record first, which breaks the order of receipts.

**Cause.** A grant for which its session has no room is refused, and the client asks again with a new ticket. That change stays, since the session used to be dropped with all its locks.

**Fix.** None has been tried.

**Test.** `TestAWaiterWithNoRoomKeepsItsPlace`, which is expected to fail. With small values the write goes first.
