# A busy client's frames, waits and garbage

In the burst the load took about 9 cores, at 22 to 25 µs and 1.1 KB of garbage a grant. We set out to halve that garbage and to cut the time.
**We missed: a read's garbage fell by a tenth, and a grant's time by less.** In short trials the burst's p99 gained more than that.

## Where it goes

The machine had no instruction counters, and five to ten busy threads for each core. So its profiles give shares, and its latencies say nothing.

With long rounds and so large frames, a grant took 16 µs in the profile. Waiting in `select` and being woken took a quarter of that, Go's scheduler 9%, making and sending
frames 11%, and parsing and hashing 5%. With about four grants in a frame, the session's turns and their writes took 55%. On a quiet machine the load takes 7 cores
at 120,000 grants a second and 10 at 400,000. So over half of its time in the burst does not depend on the number of grants.

| a grant's garbage, with large frames | bytes | |
|---|---|---|
| the grant | 420 | Its caller may keep it for ever. |
| its share of a delivery | 335 | `Proof` needs it, even after `Release`. |
| the copies of `Value` and `Set` | 145 | They are promised. |
| its share of a frame | 65 | |
| the outbox's queues | 35 | |

## The steps

`BenchmarkCalls/release`, three runs each:

| | bytes for a call |
|---|---|
| before | 943, 943, 941 |
| "Reuse the outbox's queues, and size a relay at once" | 905, 897, 919 |
| "Fit a grant of one record into 384 bytes again" | 859, 841, 854 |

A commit of two records stayed at about 2,300 bytes, and makes two more objects. New fields had taken the grant to 448 bytes unnoticed, so a test now holds its size.

The rest ran on a quiet 32-core machine, with a million records and 2 s for each rate. There were only two runs of each, and one with the default collector. Times are a transfer's, in ms.
The last two rows are trials on top of the second, each without the other. So both include the waits that we then removed.

| | p99 at 120,000 | the load's µs a grant there | p99 in the burst | µs there | the burst's p50 and p99 with the default collector |
|---|---|---|---|---|---|
| before | 21.2, 16.6 | 58, 60 | 58, 41 | 25, 25 | 61, 180 |
| waits without `select`, and the reused queues | 18.2, 17.4 | 60, 59 | 44, 38 | 24, 24 | 56, 170 |
| callers leave the turn to the loop | 17.1, 18.2 | 57, 59 | 38, 37 | 24, 24 | 43, 96 |
| frames at least 1.2 ms apart | 20.0, 15.2 | 52, 52 | 34, 35 | 23, 23 | not run |

**"Leave a client's turns to its loop".** A call used to take the session's turn if nobody had it, which saves a wake. But signing and TLS need several times the stack
that a waiting goroutine has, so each of 25,000 stacks grew in its turn, and each collection shrank them again. The caller is about to wait anyway, and Go then runs the loop on the same thread.
We did not time a lone caller, who now pays for that switch.

**"Send at most seven small frames in a round".** A frame costs a signature, and a write to the leader and usually to five witnesses. Sixteen could leave in a round.
The trial's fixed gap also took the leader from 26 to 21 µs a grant at 120,000. What we kept follows the round, up to 2 ms, so a quick cluster and a long path lose little.
It spares large frames, whose rate it would halve, and a commit that others wait for. The table does not have this form.

## What lost

**"Let a busy client's calls wait without a select"** had calls wait on a `sync.Cond`, while one timer looked at all their contexts every 10 ms.
Beside 10,000 others, a wait went from 3.1 to 2.9 µs, or from 3.4 to 2.7 if all shared a context. With the `Cond` inside the grant it took 2.3 against 3.0, for 48 more bytes.
That is under a twentieth of a grant. A cancelled call would return up to 10 ms late. And under overload, where waits are long, the timer took 6% of the load's time, and a grant cost more than before. So we removed it.

We did not build a pool of requests. It would save about 200 bytes, and a stale pointer in one of the session's lists would give one caller another's lock.

## What is left

With the default collector the p99 is not within 1.5 times that of `bench`. At 120,000 it was 133 to 234 ms in all three runs above, with or without these steps. That phase was
a program's first two seconds, which [replay-at-the-knee.md](replay-at-the-knee.md) looks into.

Half of the garbage follows from what the calls promise, and halving it would not be enough. A collection of 25,000 stacks stalls every worker for about 25 ms. To stay out of the p99, one
may come every 2.5 s, and today about ten do. [threads.md](threads.md) found the same with `GOGC=800`.

## Wrong guesses

- That `select` was the cost of a wait, since the profile gave it a quarter. Most of that is the first touch of a cold goroutine, which any way of waiting pays.
- That checking a delivery was worth tuning. It is under 1 µs a grant.
