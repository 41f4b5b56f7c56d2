# A late read passed a write that waited for its turn at the witnesses

**Found by** an independent test of the fixes against cheating leaders.

**How it showed.** While the only coordinator was down, one key made twelve writes of 60 KB and then one of 3 bytes. Another key read that record 2 s later. The honest coordinator came back and answered the read with the old value, in 4 runs of 4. A provider could bring this about, by staying away for those seconds.

**Cause.** The [bar at the echo](altered-coordinator-failovers-hide-a-held-write.md#the-order) saw only open offers. A witness opens no more than its share of 512 KiB, and the other relays wait, with keys taking turns.

**Fix.** A witness lists, by record, each write that has waited 250 ms and that the leader may lack (`hold/line.go`). Listed writes bar too, from a second after they came.

An honest leader cannot take a batch back, so it must learn of them first. Each witness gossips its horizon, the earliest send time that it bars. The leader asks the witnesses about each later frame, and stamps it once a majority agrees (package `clearance`).
A witness asks its peers likewise before it offers such a frame. Otherwise one that lacks the write would blame the leader for waiting, and with only f+1 up could stop the shard.

| design that we rejected | why |
|---|---|
| Stamp nothing after the horizon. | One key's queue would hold up every record. |
| Send the leader the list. | A flood makes it as large as the relays. With a cap, a crowd on one key is unprotected after an outage. |
| Send hashes in buckets, or common prefixes. | A flood on a few names would hold up others. |

Nobody waits in a circle, since a write's second counts from the latest date among the frames that it follows. A frame behind a gap, or a record that the key may not write, bars nothing.

**Cost.** Two new messages, and 8 bytes in each status. While a write has waited over a second, other requests take one more round trip to the witnesses.
A late request for that write's record waits for it, and so do its session's later frames, or its gateway's later bundles. So a key that floods the witnesses can delay a gateway through which that key's records are read, for as long as its queue lasts.
An offer about which the leader may have had to ask costs it the lead only after a second, and not at once.

**Tests.** `TestNoLateReadPassesAWriteThatWaitsItsTurn`, and those in `liar/line_test.go`.
