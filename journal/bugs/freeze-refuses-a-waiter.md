# A freeze fails a waiting call across shards

**Found by** an independent test of freezing.

**How it showed.** A transfer across two shards was queued when the cluster was frozen. At its turn it was refused and wrote nothing, though the manual lets waiters go on. Within one shard it commits.

**Cause.** A call that waits in one shard asks the higher ones only at its turn. To a frozen shard that is a new request.

**Open.** No fix has been tried.

**Case.** [test/known/freeze-refuses-a-waiter](../../test/known/freeze-refuses-a-waiter)
