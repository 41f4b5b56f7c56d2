# Batches

A bank's file of payments has an order: the second may spend what the first brought in. One `Apply` after another takes a round each,
which is 10 s or more for 10,000. `Client.Batch` sends them together, and the ledger keeps their order.

## What was chosen

Each job is an ordinary `Apply` with its own id, and a *turn*: a random number for its line, and its place in that line.
A shard keeps the turn that each line has come to. A job out of turn is answered busy, and changes nothing.
Only a job that ends at once gives the next its turn. If it has to wait for a record, those behind it are busy,
and the client begins a new line when it has ended.

So no job waits for another inside the ledger, and a line needs no end. The ledger has 256 slots, by the line's number.
A line that loses its slot begins again, which costs a round. An ordinary grant pays nothing, and an ordinary `Apply` one comparison.

The turn is part of what the echo covers. So a worker that checks its agent sees if a turn was dropped or altered.
The client's window starts at 256 jobs, doubles each round up to 4,096, and shrinks to twice the length of a line that broke.

The agent's gRPC call fails if its batch stops. A reply with a skipped job in it would pass for success with any caller that reads only the status.

## What was not

- **Plain `Apply` calls, sent in order.** One that queues, or is refused for lack of room, is passed by the next.
- **A flag on the frame, "after the operation before this one".** A batch's jobs would have to lie together in frames, among other callers' operations and across retries.
- **"Only if that id is spent."** It does not carry on. A job that was called off before, or appears twice, has a spent id though the job before it has not run.
- **A claim on the earlier job's id.** It keeps the order only while both are queued, and doubles the tickets.
- **Netting on the client.** The jobs would lose their own outcomes and their own commits in the change feed.

## Measured

`BenchmarkBatch`, six runs on a quiet machine of 32 cores. Each payment spends what the one before it has brought.

| | Direct | Gateway | Agent | Target |
|---|---|---|---|---|
| 10,000 jobs in one shard | 0.17 to 0.23 s | 0.17 to 0.22 s | 0.31 to 0.43 s | 1 s |
| 200 jobs over four shards | 1.1 to 1.2 s | 1.4 to 1.5 s | 1.9 to 2.0 s | |

So 10,000 jobs over four shards would take about a minute. Netting them in chunks took 1.1 s in a trial, but loses what is listed above.

## What is left

- Jobs that span shards, or follow one in another shard, go one at a time. A turn is a shard's own.
- A line that another session's line keeps displacing runs a job a round. A member would have to learn the line's number from the log to aim at it.
