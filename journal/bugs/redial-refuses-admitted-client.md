# A restarted node refuses clients that it had admitted (open)

**Found by** an independent test of the fix for [crowded-links-cost-a-lock](crowded-links-cost-a-lock.md), which caused it.

**How it shows.** Nodes with room for 113 links had 98 of one key and 12 of another. After a restart they refused some of the first key's, in six runs of six. No lock was lost.

**Cause.** A key's share depends on what is free when it dials, so it is smaller if the other key comes first. The earlier fix stays, since that bug cost a lock.

**Tried, and undone.** The commit "Admit the same links in whatever order they dial" let the largest key have seven eighths of the room, the next seven eighths of the rest, and so on.
That cured this bug, but an independent test found that it brought back [a worse one](leaked-clients-shut-out-other-keys.md), which needs no restart.
With room for 113 links, four keys had 8 each, and a fifth leaked. It got all of the other 81, and no worker's key could open another client. Under the present rule it gets 71, and the others are served.

No rule that goes only by the counts can have both. Suppose that a key has leaked all that it may, and that another key's link must still fit.
If the order cannot matter, the leak must get as many when that link comes first. So its limit cannot fall as the others grow, and once they have the rest it takes the last link.
A fix must tell a client that returns from a new one, which the greeting does not.

**Test.** `TestTheSameLinksFitInAnyOrder`, which is expected to fail. `TestAKeyThatLeaksLeavesRoomBesideKeysThatAreInUse` fails under the rule that was undone. A second reader found the other tests of links as exact under the new rule as under the old.
