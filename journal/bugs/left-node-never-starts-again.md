# A node that has left cannot start again

**Found by** an independent test of changes of members. One order replaced every node, and an old witness was left running for late clients, as the manual says. After a restart it exited, and a client that had been off found nobody.

**Cause.** The node had saved the new file beside its key. That file refused its certificate, and gave it no shard and no address.

**Fix.** It takes those three from the last file of the line that lists it, and starts as a learner.
Not saving the file would have been simpler, but that file is what keeps a removed witness from voting in its old set again.

**Test.** `TestANodeThatHasLeftStartsAgainAndTellsLateClients`.

**Cost.** A removed node that a supervisor restarts now runs, unready, until somebody stops it.
