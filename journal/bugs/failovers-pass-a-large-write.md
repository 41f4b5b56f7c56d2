# Failovers put a late read ahead of a large write

**Found** while fixing [failovers-hide-a-held-write](altered-coordinator-failovers-hide-a-held-write.md), of which it was the rest.

**How it showed.** Leaders fetched no large frame, and restarted every 600 ms. A read that was made 2 s after an `Apply` of 192 KiB got the old value.

**Cause.** The bar at the echo spared large frames. A new leader can take one only after its first certificate, and got that only once it had stamped the small offers, however late they were. With the bar, no honest leader could have opened an epoch after an outage that left a large write and a later small one of the same record.

**Fix.** Large frames are listed like [writes that wait for their turn](late-read-passes-a-queued-write.md). The later write is then not offered, so it holds no new-view batch, and the leader keeps its own copy back.
The time that a leader gets for a thin link no longer lengthens the second either.

**Cost.** That of the other fix.

**Tests.** `TestFailoversPutNoLateReadAheadOfALargeWrite` and `TestAnHonestLeaderOpensAnEpochOnALargeWriteAndALateOne`.
