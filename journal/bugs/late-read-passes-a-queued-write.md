# A late read can pass a write that waits for its turn at the witnesses (open)

**Found by** an independent test of the fixes against cheating leaders.

**How it shows.** While the only coordinator was down, one key made twelve writes of 60 KB and then one of 3 bytes. Another key read that record 2 s later. The honest coordinator came back and answered the read with the old value, in 4 runs of 4. With twelve short writes it never did. A provider can bring this about, by staying away for those seconds.

**Cause.** The [bar at the echo](altered-coordinator-failovers-hide-a-held-write.md#the-order) sees only open offers. A witness opens no more than its share of 512 KiB, and the other relays wait, with keys taking turns. So a later request of another key is offered first, or reaches the leader directly.

**Not tried.** Barring for waiting relays too would end every honest leader's epoch after an outage, since it has not been told of them. Witnesses would have to tell it the send time of their oldest waiting write, and offer nothing over a second later. One key's flood must then not hold up the others.

**Test.** `TestNoLateReadPassesAWriteThatWaitsItsTurn`, which is expected to fail.
