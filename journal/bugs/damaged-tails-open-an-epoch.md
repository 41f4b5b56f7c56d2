# Disks with damaged tails opened an epoch

**Found by** an independent test of power loss. All three witnesses returned with a plain start: one lagging, one empty, and one with a garbled last sector. The shard served, without an acknowledged write.

**Cause.** More than f emptied disks open no epoch, but the third disk took its damage for a torn tail, and so was counted as whole.

**Fix, cost and test** are those of [damaged-last-sector-unnoticed](damaged-last-sector-unnoticed.md). Such a disk is set aside, and its view change says that it was emptied.
`TestShardStopsWhenMoreThanFDisksAreEmpty` covers the rest of the way.
