# Growing values dropped sessions

Found by an independent review of what the journal and the manual admitted.

**How it showed.** If values grew by tens of MiB while requests waited for them, a live client lost its session and its locks.

**Cause.** A request was admitted by its values' size when it was made. If its grant then passed the limit, the session was dropped.

**Fix.** A waiter whose grant finds no room waits for it. See [timed-out-waiters-drop-their-session](timed-out-waiters-drop-their-session.md).

**Tests.** `TestAWaiterKeepsItsOtherLocksWhenAValueGrows` scales the limit down, and `TestPartStopsGrowingOnceNoMessageHoldsIt` has the real one.
