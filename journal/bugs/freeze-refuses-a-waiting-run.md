# A freeze refused a `run --once` that already awaited its lock

**Found by** an independent test. It was new in 0.6.0.

**How it showed.** A run waited behind a holder, and the cluster was frozen. It was granted the lock, and then exited with 75, since its start could not be marked.

**Cause.** It asked for its marks only after the grant. To a frozen shard those were new requests.

**Fix.** While a run waits for the lock, it tries the two marks of its start and holds them. Two runs of one job can then each have half of what they need. So the one with the lock only tries a mark. If that is busy, it gives the lock up, waits for the mark and starts again.

A run of 0.6.0 waits for a mark with the lock held, and would deadlock with a waiter that has the mark. So waiters hold marks only from rules 6, which shut such runs out.

**Not chosen.**

| option | against |
|---|---|
| A frozen shard lets the holder of an id take its marks | They are in other shards, which cannot see who holds the id. |
| Ask for the marks in the job's own request | A commit ends a whole request, so saving the start would release the lock. |
| Take the id first, then the marks, then the lock | Any other job takes them in the order of their shards, so it can deadlock. |

**Tests.** `TestARunThatAwaitsItsLockGoesOnInAFreeze` and `TestRunsThatRaceForOneJobDoItOnce`.

**Cost.** A run that finds a mark busy loses its place in the queue, or exits with 75 under `--no-wait`. A call-off waits for a run that holds the first mark. If the write of a start has an unknown outcome and its mark is still busy, the run may end with 71 for its own mark.

**What is left.** A waiter holds no marks while the job has an unfinished start or another waiter has them. In a freeze it then exits with 75, having done nothing.
