# `LongWait` never fired if waiters had deadlines

Found by an independent test of operating a cluster.

**How it showed.** Three workers waited for a stuck holder for 90 s, with deadlines of 20 s. The longest stall never passed 15 s.

**Cause.** A stall was timed by the first waiter's ticket, so each that gave up started it again.

**Fix.** A stall lasts while either the oldest holder or the first waiter stays, even through moments without waiters. The holder alone would miss a writer behind readers who leave one by one. The dashboard's long waits use the same figure.

**Test.** `TestWaitersThatGiveUpDoNotEndAStall`.

**Cost.** A new waiter behind a holder that has kept others waiting before shows the whole time since then.
