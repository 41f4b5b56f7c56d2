# A key's own reads had its paused holders dropped

Found by an independent test of the change for [overload-drops-live-sessions](overload-drops-live-sessions.md), which it left incomplete.

**How it showed.** 15 holders with a lease of a minute were paused for 12 s, with 63% of the requests' pool unread. While another client of their key read, 2 to 10 of them lost their locks.

**Cause.** The pool's usage has the replies that the batch is still making, but what was taken off it for active sessions did not.

**Fix.** Both count them.

**Test.** `TestSilentHoldersMakeNoWayForTheirKeysRepliesInTheMaking`, which failed before.

**Cost.** None beyond that change's. It was not timed: the code runs only once half of the pool is taken.
