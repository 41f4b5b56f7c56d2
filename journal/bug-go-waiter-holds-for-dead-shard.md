# A Go call that waits for a dead shard keeps its records in the others (open)

This is what is left of [queued-waiter-of-dead-shard-locks-healthy-record](bug-queued-waiter-of-dead-shard-locks-healthy-record.md).

**How it shows.** An `Acquire` with a ticket in the dead shard, or with a long deadline, holds its records in lower shards until its context ends.

**Why it is open.** The call is promised its place through any outage, and its place in the later shard is of use only while it holds the earlier one. No rule keeps both that and the healthy records free.
Commands and the agent now give up the place. That was not tried for Go, whose caller can choose with a deadline.

**Test.** `test/known/go-waiter-holds-for-dead-shard`.
