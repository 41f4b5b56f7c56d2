# A shard that lags keeps a dead worker's locks if all its newcomers are down

**Found by** an independent test of the fixes to changes of members, in the simulator only. An order replaced every witness, and all three new ones of shard 1 were cut off just after shard 0 had handed over. A worker then died in a transfer, and shard 1, which still served, kept its lock until they returned. With one newcomer left, the transfer was finished.

**Likely cause.** Shard 0's witnesses send parcels only to their counterparts in the new file. [half-done-change-strands-locks](half-done-change-strands-locks.md) has those pass them on, so one of them must be up.

**Open.** No fix has been tried. `TestATransferIsFinishedWhileAShardThatLagsHasNoNewcomerLeft` shows it, and is expected to fail.
