# Dead workers' locks across shards pause other work (open)

**Found by** the work on [freeing a dead worker's pins](orphans.md), which left it.

**Shown by** `test/known/orphans-stall-others`, on real processes: three workers die with 360,000 locks each, across four shards. The machine was busy with other work.

| the 14 nodes have | another client's slowest call |
|---|---|
| two cores | 1.35 and 2.14 s |
| two cores, and each worker has 16,000 locks | 0.05 s |
| four cores, with the workers | 0.88 s |

The case does not look for delay records against the leader.

**Cause,** as orphans.md measured it. One batch ends all of a session's tickets, first at the leader and then at each witness.

**No fix was built.** Ending them over several batches needs a stored mark, so that no renewal comes in between, and so a change to checkpoints and to the rule of expiry.
