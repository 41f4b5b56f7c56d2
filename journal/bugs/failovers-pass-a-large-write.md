# Failovers can put a late read ahead of a large write (open)

**Found** while fixing [failovers-hide-a-held-write](altered-coordinator-failovers-hide-a-held-write.md), of which it is the rest.

**How it shows.** Leaders fetch no large frame, and restart every 600 ms. A read that is made 2 s after an `Apply` of 192 KiB gets the old value.

**Cause.** The bar at the echo spares large frames. A new leader can take one only after its first certificate, and gets that only once it has stamped the small offers, however late they are. With the bar, no honest leader could open an epoch after an outage that left a large write and a later small one of the same record.

**Not tried.** Later offers would have to wait behind a large one, without holding the new-view batch.

**Test.** `TestFailoversPutNoLateReadAheadOfALargeWrite`, which is expected to fail.
