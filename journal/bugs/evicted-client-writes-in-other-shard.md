# An evicted client went on in the shards that it had not used yet

Found by an independent test of the operator's tools.

**How it showed.** With four shards, a stuck holder was evicted and lost its lock. It then acquired, renewed and committed in the other three. No two holders arose.

**Cause.** A client starts its session in a shard at first use, and an eviction bars only sessions that exist.

**Change.** A certified part that does not renew its frame shows that a session is barred. Once any of its sessions has one, the client denies every new call.
A holder or waiter renews each second, so it has heard before its grant is lost.

**Test.** `TestAnEvictedHolderIsDeniedInEveryShard`, which failed before.

**Cost.** An evicted client used to work again after five idle minutes, under a new id. It now stays denied, as the manual said.

**Still open.** A client that has not heard yet can start a session in another shard, or in one that it has left idle for five minutes, and keeps what it takes there. `TestAnEvictedClientThatHasNotHeardOfItIsDeniedInEveryShard` is expected to fail.

**Not built.** Every shard could remember a barred short id for as long as a session lives. That needs a new operation, and state that checkpoints, undo and the allowance must carry.
It would still miss a shard in which the client has since taken a new id, and a worker can always open a new client.

**Closed in 0.4.0.** Every shard now [remembers an evicted client](../client-identity.md), and that test passes.
