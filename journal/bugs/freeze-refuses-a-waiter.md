# A freeze fails a waiting call across shards

**Found by** an independent test of freezing.

**How it showed.** A transfer across two shards was queued when the cluster was frozen. At its turn it was refused and wrote nothing, though the manual lets waiters go on. Within one shard it commits.

**Cause.** A call that waits in one shard asks the higher ones only at its turn. To a frozen shard that is a new request.

**Open.** Two fixes were dropped on paper, since each lets writes through a freeze, which is worse than a refused call:

- *Freeze the shards in rising order, each once the last is complete.* One holder in the first shard would keep all the others taking new requests.
- *Take pins until the lower shards are complete.* A shard cannot check that a pin's home has a ticket. An altered worker could keep one lock in the first shard, and go on locking in all the others.

A sound fix needs the home to prove to the higher shard that the call had its ticket before the freeze. That is a new kind of fact between shards, and has not been built.

**Case.** [test/known/freeze-refuses-a-waiter](../../test/known/freeze-refuses-a-waiter)
