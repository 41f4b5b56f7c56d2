# Behind gateways, `run --once` ran its job at every delivery on a full shard

**Found by** an independent test of gateways.

**How it showed.** A worker could reach the gateways and no node. Three deliveries of one dated job ran it three times.

**Cause.** `run` asked the witnesses whether the shard was full, and took their silence for room.

**Fix.** That of [full-shard-repeats-outside-job](full-shard-repeats-outside-job.md), which has the cost. The ledger refuses the id, so `run` asks nobody. The same three deliveries now run nothing.

**Test.** `TestAFullShardRecordsEveryJobThatItGrants`. It uses no gateway.
