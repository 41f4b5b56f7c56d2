# Calls for a dead shard fill a worker's stream (open)

**Found** while [the backlog of payments to a fee account](short-outage-stalls-fee-account.md) was being fixed.

**How it shows.** Behind an agent, a Go worker with 60,000 transfers that wait for a dead shard gets no answer in 10 s to a read of a healthy one. A direct client does. So does the same worker if its 60,000 calls each name one record of the dead shard, the same one.

**Cause, by reading.** A stream has one bound on calls under way, and one line at its agent, for all shards. A direct client has a window for each shard.

**No fix has been tried.** The bound and the line would have to be kept by shard, in four languages.

**Test.** `test/known/dead-shard-fills-a-workers-stream`.
