# Killed worker strands its try (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A worker that is killed just after it asked for records in a dead shard and a higher, healthy one leaves the latter locked until the outage ends.
For an `Apply` that [posts](../credits-across-shards.md), the home is the highest shard, so it is a lower record that stays locked.

**Cause.** Shards are asked at once, and only the home can say that a dead worker's pin is in no commit.

**Why it is open.** The pin's shard has the same log whether the home failed before it granted the request, or after it had committed and told the worker so. Freeing the pin would post half a transfer in the second case.
Only a further step tells them apart: the worker confirms each pin before it commits, which adds a round to every transfer. Even then a worker that is killed after that step strands its pin. This has not been built.

**Test.** `TestAKilledWorkersTryIsFreedThoughItsHomeIsDown`, which is expected to fail.
