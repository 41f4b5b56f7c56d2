# `import` loaded nothing at 5 Mbit/s

Found by an independent test of faults that other systems have reported.

**How it showed.** After 32 s it gave up, with 0 of 30,000 records loaded.

**Cause.** Its commits took over 300 ms to leave, so they were [sent again and again](large-replies-collapse-the-client.md) to every node, and the lease lapsed behind the copies.
It also had 32 requests in flight, whatever the link carried.

**Fix.** Mending the copies was enough at 5 Mbit/s, and not at 2. So `import` now starts with one request, has one more in flight for each that takes under a second, and one fewer for each other.

**Tests.** `TestAnImportKeepsItsQueueWithinALeaseOnAnyLink` and `TestALargeFrameIsSentOnceOnEachLink`.

**Cost.** It takes five requests' time to reach its full pace.
