# Dead workers' locks across shards paused other work

Found by the work on [freeing a dead worker's pins](../orphans.md), which left it.

**How it showed.** Three workers died with 360,000 locks each, across four shards whose 14 nodes shared two cores. Another client's calls then took up to 2 s, against a target of 1.

**Cause.** One batch ended all the tickets of every silent session, first at the leader and then at each witness.

**Fix.** Under rules 2 a batch expires about 8,192 tickets, which the silent sessions share equally, and later notices end the rest. A session whose expiry has moved on is not held against the leader.

This was thought to need a stored mark, so that no renewal comes in between. It does not: a client has given its grants up before any witness calls it silent, and releases them itself when it returns.

| on a machine that was busy with other work | runs | the slowest call |
|---|---|---|
| one batch | 5 | 0.72 to 1.79 s |
| several, each of which sorted the session's requests again | 5 | 0.81 to 1.64 s |
| the same, with 2,048 tickets in a batch | 1 | 1.00 s, and slow for twice as long |
| several, with one sort for all | 9 | 0.52 to 0.88 s |

The last six runs were searched for delay records, and had none. The two cores are still busy for several seconds, so the margin there is small.

Taking the sessions in order would let any key keep another's locks from ending, by letting many of its own expire.

**Tests.** `TestAnExpiryEndsOnlySoManyTicketsInOneBatch`, `TestAnExpiryThatTakesManyBatchesIsNotHeldAgainstTheLeader` and `TestAWorkerThatReturnsHalfExpiredReleasesTheRest`.

**Cost.** A shard frees about 80,000 of large sessions' locks a second, so a key's million take 12 s. Sessions of up to 64 locks still leave together.
