# One key's leaked clients shut out other workers' keys

**Found by** an independent test of a worker that opens clients and never closes them. The last release has it too.

**How it showed.** Once that worker had all the open files that a node gives to clients, no other worker's key could connect.

**Cause.** All keys took their links from the same slots, and none was ever taken back.

**Fix.** One key may still take all. But a full node closes a link of its largest key for a newcomer whose key would have under a seventh as many.
That is the longest silent of the key's newest eighth. So a second key gets the eighth that the allowance would leave it, and a key that leaks can take no more than that from another.

**Replaced.** That fix [cost holders their locks](crowded-links-cost-a-lock.md), so each key now leaves an eighth free.

**Test.** `TestOneKeysLinksLeaveRoomForAnotherKey`, which failed before.

**Cost.** The client whose link is closed fares like one that came too late. If it holds a lock it can lose it: the leader closes a holder's link only if all of that eighth are busy, but to a witness a holder looks idle.

**Dropped on paper.** A share for each key would refuse a cluster whose workers have one key and the open files that the manual asks for. A few slots for other keys would help only the first few clients.
Equal shares would let a key that leaks close half of another's links.
