# Killed worker strands its try (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A worker that is killed just after it asked for records in a dead shard and a higher, healthy one leaves the latter locked until the outage ends.

**Cause.** Shards are asked at once, and only the home can say that a dead worker's pin is in no commit.

**Test.** `TestAKilledWorkersTryIsFreedThoughItsHomeIsDown`, which is expected to fail. No fix has been tried since the review.
