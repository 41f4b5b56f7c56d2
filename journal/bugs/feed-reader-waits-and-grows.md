# Feed reader waits and grows

Found by an independent review of what the journal and the manual admitted.

**How it showed.** A reader of the change feed waited for a dead worker's transfer for that worker's lease, and kept all later commits in memory meanwhile.

**Cause.** Only the shard that still has the records locked knows their old values, so the reader looks ahead there for their write. It kept every page that it passed.

**Fix of the memory.** It keeps 64 pages, which are usually 1 MiB at most. Beyond those a second stream looks only for the ends of the pins that are held, and the pages between are fetched again in their turn. That costs reading them twice.

**Test.** `TestAReaderKeepsLittleWhileItWaitsForADeadWorker`.

**Fix of the wait.** A decided transfer has only one outcome, so a lease protects nothing there. From rules 4 the home states any commit that is unfinished after a second, as it already did when commits crowded their pool.
The reader then goes on within 2 s, where a lease may be 5 minutes. The transfer's records are free as soon.

**What lost on paper.** Letting later commits pass. The home's records are free after the decision, so later commits can depend on the transfer, and more on those. Each cursor would have to name all that had been kept back, without bound.
Stating every commit at once was part of [another attempt](feed-splits-or-repeats-commit.md), which cost 28 to 40% of the transfers.

**Cost.** A live worker that takes over a second to finish a transfer now causes parcels between the shards.

**Tests.** `TestADeadWorkersLeaseHoldsUpNoLaterCommit` kills workers with the longest lease at every moment of a transfer. `TestACommitThatIsNeverForgottenGoesAfterALease` checks the old rules and the new.
The earlier test of this bug gave the reader a log in which no time passed, so it could not tell a second from a lease. It is gone, and would still fail.
