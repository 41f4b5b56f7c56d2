# Large writes on a thin uplink cost their client its locks (open)

Found by an independent test of the core. The last release has it too, and worse.

**How it shows.** With no fault and the default lease, a client behind 8 Mbit/s made four writes of 1 MB at once. They succeeded, and it lost another lock. At 2 Mbit/s one write after another does it.

**Cause.** Renewals wait behind the writes, so the lease rests on pleas to the witnesses. Copies of the writes go to one witness at a time, to keep the other links free for those.
But the turn passes on after 4 s even if the copy is still under way, and then too few links are free.

**What failed.** With 60 s in place of 4, the lock was kept at 8 Mbit/s and still lost at 2, in one run each. A witness that hangs would also keep a write from the others, and so unprotected, for as long. It was not kept.

**Not tried.** Sending the copies in pieces, with pleas between them. That needs a new message.

**Test.** [thin-uplink-costs-writer-its-lock](../../test/known/thin-uplink-costs-writer-its-lock).
