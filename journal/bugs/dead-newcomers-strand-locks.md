# A shard that lags keeps a dead worker's locks if all its newcomers are down

**Found by** an independent test of the fixes to changes of members, in the simulator only. An order replaced every witness, and all three new ones of shard 1 were cut off just after shard 0 had handed over. A worker then died in a transfer, and shard 1, which still served, kept its lock until they returned. With one newcomer left, the transfer was finished.

**Cause.** Shard 0's witnesses send parcels only to their counterparts in the new file. [half-done-change-strands-locks](half-done-change-strands-locks.md) has those pass them on, so one of them must be up.

**Fix.** A coordinator runs every shard, so it knows which of them lag, and tells the other shards' witnesses. Those then also send that shard's parcels to the witnesses that have left, which pass them to their own counterparts.

**What we rejected.** The sites that have left could report the lag themselves. But a removed key could then ask for parcels for ever, whereas a coordinator sees them anyway.

**Test.** `TestATransferIsFinishedWhileAShardThatLagsHasNoNewcomerLeft`, which also checks that the copies end with the lag.

**Cost.** While a shard lags, coordinators gossip every 20 ms in the others, and each parcel for it is sent once more for each site that has left. Those sites must run all their shards until the change is complete, as parcels in the other direction already required.
