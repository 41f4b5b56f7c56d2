# A client that closed in a busy outage left a lock

Found by an independent test of the [fix for commands that give up](run-that-gave-up-takes-its-lock.md). The last release has it too.

**How it showed.** Both coordinators were down, and 20 other clients used the shard. A client's `Acquire` gave up, and it closed. The next leader granted that request, which was held for the whole lease.

**Cause.** The others' overdue frames filled a witness's share of offers. The request was an open offer by then, but its release waited for its turn, and a witness dropped what waited when a link closed.

**Fix.** A witness keeps a closed link's waiting frames up to the last that ends a request, if the log knows the session or it has an open offer. That also frees what the client held before the outage.
Frames after that one, or after a gap, are dropped as before. Keeping them all would only bring more requests of dead clients into the log.

**Tests.** `TestAClientThatClosesInABusyOutageLeavesNoLock` and `TestAClosedLinksWaitingFramesAreOfferedUpToItsLastRelease`.
With real processes, a `run` that ended in such an outage left its lock before the fix, and not after.

**Cost.** The frames stay in the key's room for relays until a leader takes them. A gone client's commit or `Apply` among them, whose outcome was unknown, is now saved more often than not.
