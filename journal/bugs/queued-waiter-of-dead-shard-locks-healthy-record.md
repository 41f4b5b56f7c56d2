# A call that was queued in a shard when that died kept its other records

Found by an independent test of the clients.

**How it showed.** An `add` had its record in shard 0 and a ticket in shard 1, which died. A `put` of the healthy record waited for the whole outage.

**Cause.** A request with a ticket never gives up, so the call never came to wait with nothing held.

**Fix.** [One rule](dead-shard-callers-take-turns.md) now ends such a try, with a ticket or without. The `put` waited for 32 s. [Go's own calls](go-waiter-holds-for-dead-shard.md) are as before.

**Test.** `TestWaitersForADeadShardAllLetGoAtOnce`.

**Cost.** A command or a call of the agent [loses its place](dead-shard-costs-waiter-its-place.md) if a later shard alone is down for 30 s.
