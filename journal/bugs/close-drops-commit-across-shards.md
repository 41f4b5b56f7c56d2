# `Close` drops the commit of an id across shards if that must reserve room

**Found by** an independent test of the clients and connectors.

**Promise.** The `Commit` of a grant that holds an id goes ahead even if its context ends, since the job may have acted elsewhere.

**How it shows.** A job wrote 2 kB to a new record, in a higher shard than its id's. Its context ended during the commit, which gave `ErrUnknownOutcome`, and the worker closed its client. Nothing was saved, so the repeat ran. That needs no fault: the case pauses the leader for 100 ms only to fix the timing.

**Cause.** Such a commit first sends a `Reserve` to the pin's shard. A closing session ends that like any other request, and the transfer is released before its home was asked to commit. [The last call for commits with ids](close-drops-commits-of-ids.md) covers only those in a session's outbox.

**Fix.** `Close` first waits for the commits across shards whose jobs may have acted elsewhere, and only then closes the sessions. That covers each step of such a commit, whatever it needs.

**Cost.** In an outage such a `Close` takes a second longer. Each of those commits has an entry in a map while it lasts.

**Test.** `TestCloseLetsTheCommitOfAnIDReserveRoomInAnotherShard`.
