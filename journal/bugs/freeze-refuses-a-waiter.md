# A freeze fails a waiting call across shards

**Found by** an independent test of freezing.

**How it showed.** A transfer across two shards was queued when the cluster was frozen. At its turn it was refused and wrote nothing, though the manual lets waiters go on. Within one shard it commits.

**Cause.** A call that waits in one shard asks the higher ones only at its turn. To a frozen shard that is a new request.

**Fix.** Under rules 4 a frozen shard goes on taking pins until the shard below it has certified, in a new fact, that it is complete. Only then can it be complete itself.
A pin that it has taken so cannot be written by its worker. It becomes an orphan, and only its home's certified commit writes it. That commit is the proof that the call had its ticket in time: a frozen home draws none, and each of its requests commits once.

A reader's later legs name no home. When one is refused, the client asks again with a new verb, `HoldOn`, which passes for as long as pins do.

**Dropped on paper.**

- *Freeze the shards in rising order, each once the last is complete.* One holder in the first shard would keep all the others taking new requests.
- *Take pins, and let their workers write them.* An altered worker could keep one lock in the first shard, and go on writing in all the others.
- *Have the home send a pass before the pin is taken.* A pass that was kept back could be used after the freeze was complete, so the new fact would be needed as well.

**Cost.** A shard's freeze is not complete while a lower shard is down or has not taken the order, and transfers that such a thawed shard decides can still reach it. Until it is complete an altered client can lock and read there, but not write.
The proof of a transfer lacks the writes that the witnesses made. `TestATransferThatMeetsAFrozenShardKeepsNoOtherFromFreezing` now expects busy from a shard that is frozen before those below it. The model of the freeze does not have the new rule.

**Tests.** `TestCallsThatWaitInALowerShardGoOnInAFreeze` and `TestAFrozenShardWritesALaterPinOnlyOnItsHomesWord`.
