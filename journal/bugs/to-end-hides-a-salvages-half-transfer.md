# A restore through an archive dropped a salvage's warning of half a transfer

**Found by** an independent test, which lost a shard's majority, took a salvage twelve minutes later, and restored it with `--to-end`.

**How it showed.** The salvage and a plain restore both said that half a transfer might be missing. With the archive, the restore said only that the backup was whole, and the new cluster had a debit without its credit.

**Cause.** Only a plain restore judged the backup's shards against each other. The replay went by cites, which the healthy shard had forgotten by then.

**Fix.** The guard of [last-export-halves-a-transfer](last-export-halves-a-transfer.md) now covers backups too. If a shard still ends over five minutes before another's state, a salvage keeps its doubt, and any other backup is refused unless a majority vouches for that shard's end. The result counts as salvaged while such a shard ends where the backup did.

**Not chosen.** Refusing the salvage. It is all that is left, and a plain restore takes it with the same warning.

**Test.** `TestAStateFromAfterAnotherShardsEndHidesNoHalfOfATransfer`.

**Cost.** None.
