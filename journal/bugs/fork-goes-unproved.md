# A fork left no proof if the witnesses restarted between its halves

Found by the work on [the fork that left no proof](../chance-failures.md#the-fork-that-left-no-proof).

**How it showed.** Both histories reached only workers, one of them after the failover. With a rolling restart or a power cut in between there was no proof.

**Cause.** A witness kept a header that is in no log only in memory, and told the worker that it was settled. The worker then forgot it.

**Fix.** A witness saves such headers once their epoch has ended, and answers the worker only then. They are one file beside the evidence, of bounded size, and one write runs at a time.
So no client can make it grow, or queue writes. Headers of the present epoch are not saved, since under load most are merely on their way into the log, and a worker shows its receipt again once that is void.

**Tests.** `TestAForkIsProvedWhateverComesBetweenItsHistories`, `TestAVoidHeaderIsSettledOnlyOnceItIsSaved`.

**Cost.** A few small synced writes after a failover, beside the round. The room is bounded, and [what gives way](void-headers-hide-a-fork.md) was changed later.
