# A command or a call of the agent loses its place when a later shard is down (open)

It is the price of [freeing the records](queued-waiter-of-dead-shard-locks-healthy-record.md) of calls that wait for a dead shard.

**How it shows.** An `add` has its record in shard 0, and is first in a queue of shard 1, which is then down for 40 s. A read that came later is served before it. After 10 s the `add` is still first.

**Cause.** After 30 s the call lets go of everything, and queues again once all its shards answer.

**Why it is open.** Requests cannot deadlock because they take shards in order. A call that freed shard 0's record and kept its ticket in shard 1 would wait for the first while it held the second, against that order.
So it keeps both or neither, and keeping both, [as Go does](go-waiter-holds-for-dead-shard.md), locks a healthy record for the whole outage. That is worse.

**What failed.** A blocked call asked a witness of the healthy shard each second, and let go only if somebody waited for one of its records. This case and the Go one then passed.
But a refused `TryAcquire` leaves no trace, and a brief waiter is gone before the next look. Ten `put --no-wait` of the healthy record in 20 s were all refused, as were ten with `--timeout 300ms`, and without the change both go through.
A call also still lost its place whenever anybody did wait, and each look opened a connection to a witness.

**Test.** `test/known/dead-shard-costs-waiter-its-place`.

**Dropped on paper.** The call could free shard 0's record, keep its ticket in shard 1, and afterwards only try for the first, which cannot deadlock. But that ticket is a pin, which names its home request, and is an orphan once that has ended. Giving a pin a new home would change the rules that keep a transfer whole.
The call would also still lose its place in shard 0, and both places whenever that try is refused. So one of the two known issues must stay for each call: a record that a later call gets is a place lost.
