# A Go call that waits for a dead shard keeps its records in the others (open)

This is what is left of [queued-waiter-of-dead-shard-locks-healthy-record](queued-waiter-of-dead-shard-locks-healthy-record.md).

**How it shows.** An `Acquire` with a ticket in the dead shard, or with a long deadline, holds its records in lower shards until its context ends.
Calls that begin once their client has missed the shard for 30 s [take nothing](new-go-calls-hold-for-dead-shard.md).

**Why no fix is whole.** The call is promised its place through any outage, and a record is granted in the order of its receipts. A later call for the healthy record can thus be served only if this one leaves.
Commands and the agent [do leave](dead-shard-costs-waiter-its-place.md). Go's calls keep the released promise, since their callers can choose with a deadline.

**What failed.** [Leaving only if somebody waits](dead-shard-costs-waiter-its-place.md) freed the record in this case, but cost the call its place, and missed callers that wait briefly or not at all.

**Test.** `test/known/go-waiter-holds-for-dead-shard`.
