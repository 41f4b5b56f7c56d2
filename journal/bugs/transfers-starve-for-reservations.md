# With many shards, transfers reserved one at a time

Found by an independent test of the fix of [reserve-waits-with-locks](reserve-waits-with-locks.md), which brought it about. It showed in three ways, with eight shards on nodes of 1 GiB.

| name | how it showed |
|---|---|
| transfers-starve-for-reservations | Transfers that made a record of 400 bytes ran six times slower, and 3 to 5% missed a deadline of 5 s. |
| dead-worker-keeps-the-only-reservation | One killed worker stopped every key's such transfers between two shards, for its lease. |
| reservation-blocks-healthy-shards | So did one transfer that waited for a third shard, which had failed. |

**Cause.** Each home's share was made 1 MiB smaller, since its last reservation may pass it by that much. A share under 1 MiB became one byte. The tests had three shards.

**Fix.** A home has its whole part of the pool. A key also gets any reservation that fits within its part of 64 MiB, so its bound of 65 MiB holds as before.

**Test.** `TestSmallReservationsDoNotTakeTurnsInAnyShard`, with 8 and 64 shards, which failed before.

**Cost.** The pool can be passed by one reservation for each home, as a small one could already.

A transfer keeps what it has reserved while it waits for a failed shard, until its lease ends. If that is its home's whole share, others with that home wait too.
