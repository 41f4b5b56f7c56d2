# A fork leaves no proof if the witnesses restart between its halves (open)

**Found by** the work on [the fork that left no proof](chance-failures.md#the-fork-that-left-no-proof), which left it.

**Shown by** `TestAForkIsProvedWhateverComesBetweenItsHistories`, in the simulator. Both histories reach only workers, one of them after the failover.
With a rolling restart of the witnesses in between there is no proof. With a pause of 3 s there is one. Neither history is certified, so nothing is granted by it.

**Cause.** A witness keeps a header that is in no log only in memory, and tells the worker that it is settled. The worker then forgets it.

**Did not show:** 2,048 certified batches between the halves. Those do not enter the ring of such headers; by reading, it takes other void headers to push one out.

**No fix was built.** A witness would have to sync the header before it answers, and any client could then make it write at will. So it needs a bounded file, and a share of that for each key.
