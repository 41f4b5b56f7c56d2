# A restarted node refuses clients that it had admitted (open)

**Found by** an independent test of the fix for [crowded-links-cost-a-lock](crowded-links-cost-a-lock.md), which caused it.

**How it shows.** Nodes with room for 113 links had 98 of one key and 12 of another. After a restart they refused some of the first key's, in six runs of six. No lock was lost.

**Cause.** A key's share depends on what is free when it dials, so it is smaller if the other key comes first. No fix was tried. The earlier fix stays, since that bug cost a lock.

**Test.** `TestTheSameLinksFitInAnyOrder`, which is expected to fail. A second reader found the other tests of links as exact under the new rule as under the old.
