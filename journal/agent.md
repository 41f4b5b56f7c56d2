# The agent and the dashboard

Both let something other than a Go program use the cluster. Figures are from a 32-core AMD EPYC virtual machine that
other work kept busy, so they compare options and are not the best that it can do.

## Who keeps a caller's lock alive

The Go client renews its lease for as long as its process lives. Behind an agent that process is the agent, so a dead
caller's lock would last for ever. Three designs were weighed, and only the last was built.

| design | dead caller | hung caller | curl |
|---|---|---|---|
| a grant lives as long as a streaming call | freed at once | keeps it for ever | needs binary framing and a second process |
| a grant has a time limit, and is renewed | freed only at the limit | freed at the limit | two plain calls |
| the limit, and an optional `Watch` whose hang-up releases | at once, with `Watch` | at the limit | two plain calls |

`Watch` is a long unary call, so no call has framing. A worker in an event loop can hang while its renewal timer runs
on, hence `--max-age`. Releasing at once on a hang-up proved wrong: see [agent-promise.md](agent-promise.md).

A notice of loss is not enough, since an agent that is paused sends none. So each reply promises a time, the lesser of
the hold and `Grant.Remaining`. It counts from when the caller sent the call, with the wait for the lock added in: a time
counted from the reply would be stretched by any delay of that reply. The same promise shapes shutdown. `Client.Close`
frees every lock at once, under callers that still rely on them, so the agent first waits the promises out.

## Two answers that would have posted a job twice

- A grant that the agent does not know is `not_found`, never "lost". A library that repeats a `Commit` whose reply went
  missing would otherwise hear that nothing was written. The last 65,536 losses are remembered to tell the two apart.
- connect-go's JSON codec skips unknown fields. A misspelt `once` would have dropped the protection without a word, and a
  misspelt `writes` committed nothing with success. The agent replaces the codec.

## Speed

`BenchmarkGrant`, medians of three, load about 60:

| through | median grant, 1 caller | grants a second, 512 callers |
|---|---|---|
| Go client | 2.0 ms | 32,700 |
| JSON on HTTP/1.1, a connection for each caller | 3.0 ms | 14,400 (9,200 to 17,900) |
| gRPC, 32 connections | 3.3 ms | 8,500 |
| gRPC, one connection | 3.2 ms | 3,500 |

gRPC was expected to win, and lost. That more connections help points at the goroutines that all of an HTTP/2
connection's calls pass through, not at the encoding; it was not profiled. grpc-go's own transport was not tried.

## A test that could not fail

Waiters hold HTTP/2 streams, so at the default of 250 they could shut out the `Commit` that would free them. The limit
was raised and a test with 400 waiters written, which still passed with the limit put back: nothing made the readers
queue before the commit, and Go's client opens another connection when one is full. It now waits for the queue and keeps
to one connection, and fails without the fix. Four other guards were each removed in the same way, and their tests failed.

## The dashboard

Go renders every part, and a script of 40 lines swaps them in. A page that reloads itself would need no script, but
would wipe a half-typed name each second.

No node knows the latency that a worker sees, so the dashboard times ten reads a second of its own. Its first rate chart
had a false spike when a witness was paused: a status was dated when the last answer timed out, 2 seconds after its counts
were taken. It is now dated when it is asked for.

The timeline spaces steps by order, since steps in one batch share a time. A ticket in a proof is marked only if it was
drawn in the cheat's epoch or before: one drawn in the refused batch goes to some other request afterwards.

### What a timeline costs

The log holds requests, not entries, so a record's timeline needs a replay of its whole shard. With 3 million records:

| cluster | batches | time | CPU | peak memory |
|---|---|---|---|---|
| just loaded, idle | 14,600 | 10 s | 37 core-s | 2.4 GiB |
| 40,000 grants a second | 56,800 | 20 s | 55 core-s | 2.4 GiB |

With 100,000 records and 72,800 batches it took 9 s, so the length of the log counts as much as the number of records.
On a machine shared with the nodes, p99 to a transfer's acknowledgement was 37 ms during the replay and 13 ms just before.
With only a viewer it was 24 ms, and 77 ms in the first phase with no dashboard at all, so that difference is within the noise.

This is the dashboard's weak point. The page does not wait for it, and shows the record's queue from a witness in 8 ms.
Two quicker ways were not built. A replica inside the dashboard would cost a witness's CPU and memory all the time, and
know only the records that it was told to watch. Working grants out from the log's tail would be a second statement of
the lock rules, and blind to requests made before the tail.

## Dates and outcomes

A job's date is a `google.protobuf.Timestamp`. A number would leave its unit to be guessed, and in JSON this type demands a zone.

There are more outcomes than gRPC has fitting codes, and a caller that reads only the code must still do the safe thing.

| outcome | code | the code that lost |
|---|---|---|
| called off, failed | `failed_precondition` | `already_exists`, with a mark, was the released form. Callers took it for done. |
| too old | `deadline_exceeded` | Callers take `failed_precondition` for "not paid", and this job may have been. `out_of_range` is a full shard, which they retry. |

One mark, `lockledger-reason`, tells them apart. A flag for each outcome, like the released `lockledger-called-off`, would have made four.

Stamps and the notes of pauses were meant to go with dated ids, and stay for the undated. Sending the first try's time as the date does not replace them: a redelivery
would carry a later date than the delivery that was paid, pass the horizon, and be paid again. See also [the pause](bugs/fresh-job-refused-on-busy-shard.md).
