# A write in or behind a large frame held no batch

Found by the work on [held writes](../held-writes.md), which left it.

**How it showed.** Behind a frame of 120 KiB, the leader held a write for 200 ms and answered a later read meanwhile.

**Cause.** A frame over a witness's share was exempt from the hold rule, and its session's later frames are offered only after it.

**Fix.** A worker's large frame holds batches like a write, and so does anybody's while a worker's waits behind it. It spares only a new-view batch, because a leader
takes no large frame until that is certified. The leader's silence is excused for as long as the frame may travel. It earns no `held-write` record, since an honest batch has room for only one.

**Tests.** `TestALargeFrameCostsAWriteNoProtection`, `TestAWriteBehindLargeFramesHoldsBatchesUntilItIsStamped`, `TestALargeFrameOnASlowLinkCostsAnHonestLeaderNothing`.

**Cost.** Every reply waits while a relayed large frame travels to the leader, as it already did while that frame's batch travelled back.
