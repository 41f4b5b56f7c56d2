# Smaller node runs out (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A node with less memory than most witnesses can run out before the shard is full.

**Cause.** It takes a majority to declare a shard full, and every node replays every batch.

**Test.** `TestASmallerWitnessKeepsWithinItsRoom`, which is expected to fail. No fix has been tried since the review.
