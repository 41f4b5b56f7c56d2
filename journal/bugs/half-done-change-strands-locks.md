# A half-done change strands a dead worker's locks

**Found by** an independent test of changes of members. An order replaced every witness, and only shard 0 had handed over. A dead worker's lock in shard 1 was still held after 40 s.

**Cause.** A witness sends parcels to its site's counterpart in its own file. That was a learner in each direction, which dropped them.

**Fix.** A learner passes parcels on to the shard's present witnesses. A parcel proves itself, so they need not trust the learner. The state itself is now rare: see [half-done-change-cannot-be-withdrawn](half-done-change-cannot-be-withdrawn.md).

**Test.** `TestATransferIsFinishedWhileOneShardWaitsForItsNewcomer/all_are_new`.

**Cost.** During a change, such a parcel is sent once to each witness.
