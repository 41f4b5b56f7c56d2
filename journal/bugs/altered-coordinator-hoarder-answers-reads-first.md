# A leader that logs certificates late lets reads overtake a write

**Found by** an independent test of cheating coordinators.

**How it showed.** One key read at least 40 MiB a second while the leader logged a certificate only every 2.7 s. Past 256 MiB of unsettled grants, that key's write was refused as `Overloaded`. Another key then got the old value 259 times, up to 5 s after the write. The leader stayed, with no evidence against it.

**Cause.** Only the leader's `Settles` lowers a key's unsettled bytes, and witnesses allow it a lag of 3 to 6 s. A refusal counts as a stamp, so they stop holding batches for the write.

**Fix.** The ledger says which batches refuse a request for room that unsettled batches take. Witnesses countersign nothing after such a batch until the log has its certificate, and give up on the leader after a second. The hold outlasts epochs. Only an empty new-view batch is spared, since a new leader has no other certificate to log. An honest leader cuts a batch just for that certificate, even if its pipeline is full.

The write is still refused, and loses its place to requests that come before it is sent again. Its worker [records that](rare-overtaking-unrecorded.md). With the same altered leader, one write was passed by 3 stalled reads, the last made 681 ms after it, and then the standby led.

**Rejected.** A draft charged the leader once a certificate was 500 ms late. A witness cannot know when the leader had one, so far leaders would be blamed. And with little memory, a shorter lag is enough to cause refusals. Holding needs no threshold.

**Cost.** While some key is being refused for this reason, every reply of the shard can take another round and 10 ms.

**Tests.** Those in `liar/pinch_test.go`.
