# With one witness cut off for 11 minutes, new clients' writes failed

Found by an independent test that recorded calls under faults.

**How it showed.** One of three witnesses had lost the other nodes, and workers still reached it. From 11 minutes on, a third of the first `Apply`s of new or idle clients ended with an unknown outcome.

**Cause.** A new session cites a recent batch, and took it from the first witness that answered. The ledger refuses a cite from before the last session that it has forgotten, and an `Apply` is never sent again in a new session.

**Fix.** A session waits for a majority, and cites the highest. If only fewer have answered after 300 ms it goes on with those, because a worker that reaches the leader and one witness could always work.

**Test.** `TestANewSessionCitesTheLatestBatchOfAMajority`, which failed before.

**Cost.** A session's first call waits for its majority's round trip, where it waited for the nearest witness's.
