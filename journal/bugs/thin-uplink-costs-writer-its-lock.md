# Large writes on a thin uplink cost their client its locks

Found by an independent test of the core. The last release has it too, and worse.

**How it shows.** With no fault and the default lease, a client behind 8 Mbit/s made four writes of 1 MB at once. They succeeded, and it lost another lock. At 2 Mbit/s one write after another does it.

**Cause.** Renewals wait behind the writes, so the lease rests on pleas to the witnesses. Copies of the writes go to one witness at a time, to keep the other links free for those.
But the turn passes on after 4 s even if the copy is still under way, and then too few links are free.

**What failed.** With 60 s in place of 4, the lock was kept at 8 Mbit/s and still lost at 2, in one run each. A witness that hangs would also keep a write from the others, and so unprotected, for as long. It was not kept.

**Fix.** It took four steps.

1. Long relays take the link's [bulk queue](../bulk-queue.md), so pleas pass between their pieces.
2. A witness refuses a plea if the session's last release or commit has been missing from the log for a whole lease. A client no longer names that frame while it is still leaving, at 32 KiB a second or more.
   With these two, both loads above kept their lock. Four writes at once at 2 Mbit/s still lost it.
3. A turn copies one frame, and not all that are owed, since most are certified before their turn. One run in three still lost the lock.
4. A trace showed why. After 12 s, four connections shared the line and lost packets, and pleas took up to 6 s. The turn now stays with its witness while f+1 witnesses answer late, which no leader can cause.

| four writes of 1 MB at once, at 2 Mbit/s | locks kept | the writes took |
|---|---|---|
| steps 1 to 3 | 2 of 3 | 47 to 57 s |
| all four | 3 of 3 | 33 to 40 s |

**Test.** `TestLargeWritesOnAThinUplinkCostTheirClientNoLock`, which failed before. The simulator has no TCP, so [the case on real processes](../../test/known/thin-uplink-costs-writer-its-lock) stays too.

**Cost.** A release that is queued behind megabytes on a thin link frees its lock only when it arrives. It used to do so sooner, by losing all of the session's locks.
