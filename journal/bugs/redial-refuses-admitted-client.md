# A restarted node refused clients that it had admitted

**Found by** an independent test of the fix for [crowded-links-cost-a-lock](crowded-links-cost-a-lock.md), which caused it.

**How it showed.** Nodes with room for 113 links had 98 of one key and 12 of another. After a restart they refused some of the first key's, in six runs of six. No lock was lost.

**Cause.** A key's share depended on what was free when it dialled, so it was smaller if the other key came first. The two rules for memory had the same fault.

**Fix.** A node asks only whether the links that it would then have fit. The largest key may have seven eighths of the room, the two largest that and seven eighths of the rest, and so on.
Any part of a set that fits also fits, so the order cannot matter. Keys that leak leave the others as much as before.
When memory is nearly full, the share that is owed to the smaller keys does not count against the largest.

**Cost.** In the last eighth of its room, a node sorts the keys' counts at each dial.

**Test.** `TestTheSameLinksFitInAnyOrder` redials five keys' links in 20 orders, under each of the limits.
