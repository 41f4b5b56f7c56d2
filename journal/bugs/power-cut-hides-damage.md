# After a power cut, damage anywhere in the last write passed for a torn tail

**Found by** an independent test of power loss, on a disk that really forgets what was not synced. One sector in the middle of an acknowledged 30 kB value was garbage.
The witness dropped the whole write in silence, and after a truthful `--vouch` the shard served the older value.

**Cause.** The only sign that the last write had been synced was itself unsynced, so the power cut removed it. Moving it to another sector would not have helped.

**Fix, cost and test** are those of [damaged-last-sector-unnoticed](damaged-last-sector-unnoticed.md). This case is why the record of the end needs a sync of its own,
and why `TestDamagedTailIsNeverTakenForATornOne` cuts the power before it does the damage.
