# A client that closes in a busy outage can leave a lock (open)

Found by an independent test of the [fix for commands that give up](bug-run-that-gave-up-takes-its-lock.md). The last release has it too.

**How it shows.** Both coordinators are down, and 20 other clients use the shard. A client's `Acquire` gives up, and it closes. The next leader grants that request, which is held for the whole lease.

**Cause.** The others' overdue frames fill a witness's share of offers. The request is an open offer by then, but its release waits for its turn, and a witness drops what waits when a link closes.

**Left to try.** Keeping a closed link's waiting frames if its session has an open offer. That would also bring more requests of dead clients into the log. No fix was tried.

**Test.** `TestAClientThatClosesInABusyOutageLeavesNoLock`, which is expected to fail.
