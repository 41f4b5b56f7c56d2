# Frames in step with deliveries, and what makes the tail

A program saw far worse latencies than `bench`, and at 120,000 grants a second the p99 was twice the floor's. So a trial build logged every stage of every round, every collection and every transfer.
All runs had one 32-core machine and, unless noted, a million records. Times are a transfer's p50 and p99, in ms. **Every target was still missed.**

**The two rules for frames below are not in the product.** They gained, and passed the simulator, but no drill had run with them. "Take out the frames that follow deliveries" removes both. [A later form](client-waves.md) of the first is in the product.

## What differs for a program

These had one cluster from `up` with 3 million records, and 2 s of warming. Each ran once, before any change.

| the load | at 120,000 | in the burst |
|---|---|---|
| with the ballast of `bench`, on 16 threads | 10.1, 17 | 27, 50 |
| with Go's default collector, on 32 threads | 8.7, 41 | 40, 109 |
| the same on 16 threads | 9.1, 34 | 32, 88 |
| that with `GOGC=1000` | 9.1, 18 | 35, 100 |

Each carried 396,000 or more. So `up` is not the cause, and the [623 ms of an earlier run](replay-at-the-knee.md#a-programs-first-second) did not come again. That run was the first on its machine.

**In one process it is the collector.** At 120,000, 93% of the slowest hundredth of transfers met a collection in the load, against 9% of all.
A caller that waits adds 4 to 5 µs to each collection. A grant leaves about 1 KB of garbage, of which the grant, its delivery and the copies that the calls promise are four fifths. We cut none of it.

**In 16 processes it is processor time.** A grant cost the load 94 µs in place of 57, and the servers' own stages then took up to twice as long.
The bench added to that, since each process has two threads and its generator slept on one of them.

## What makes the tail at 120,000

Only 5 to 14% of the slowest hundredth had waited for a lock. But the leader's collections, which 2 to 3% of transfers met, were met by 37, 44 and 56% of the slowest in three runs.
In a fourth, on a busy host with 3 million records, it was 7%. The largest thing with pointers in the leader's heap was 17 MB of steps for undoing batches.

## Frames

A client sent a frame every 0.5 ms, and the leader took them every 0.9. Each switch below was on for 1 s in turn, and cells are medians of four turns at 120,000.

| | one process | µs a grant: load, leader | 16 processes |
|---|---|---|---|
| as it was | 10.1, 15.3 | 54, 24 | 14.7, 23.8 |
| the generator waits in the poller, as it does in the rest of the last column | 10.5, 15.8 | 52, 24 | 14.2, 22.4 |
| four frames in a round, by the clock | 10.7, 14.9 | 51, 23 | 13.5, 20.1 |
| **a frame for each delivery, once its holders have answered** | 10.4, 15.1 | 48, 21 | 12.0, 18.0 |
| the same, once its writers have | 10.1, 15.8 | 49, 20 | 11.7, 18.7 |
| the holders' form, and the leader cuts once most clients have answered | 10.4, 15.3 | 49, 20 | 11.4, 17.3 |

We chose the holders' form, which is "Send one small frame for each delivery". The leader's rule gained little more, and at 350,000 its p99 was 33 ms against 30.
Sending an awaited commit without any pacing gave 259 hand-offs against 251, which is noise. The losers were a few lines each in the trial build, which was not kept.

## Together

The new build has the frames in step, so these are not the product's figures. It also has two changes that were kept, "Keep pointers out of the steps of a batch's undo" and "Wait for a grant with three fewer frames on the stack".
The first was not timed alone. The second took a waiting caller's stack from 1,121 to 881 bytes, and on two threads its share of a collection from 4.6 and 5.3 µs to 3.9 and 4.7. On 16 threads of a busy machine it showed no gain.

| two runs each | old | new |
|---|---|---|
| p99 at 120,000 | 18.9 on a busy host, 13.2 | 12.4, 11.8 |
| p99 at 380,000 | 31, 35 | 30, 25 |
| hand-offs a second | 260, 252 | 289, 303 |
| 16 processes, p99 at 120,000 | 20.2, 19.7 | 18.2, 17.4; with the generator in the poller 16.6, 16.0 |
| 16 processes, p99 at 380,000 | 84, 74 | 76, 83; with the generator in the poller 58, 54 |

The generator's change was kept. It mends the measurement, and not the client. In single runs, 512 callers flat out on one client carried 62,000 against 65,000, and the p99 of 8 callers was 12.8 ms against 7.9, with the same median.
With half the jobs transfers, the p99 was 14.7 against 18.9.

## Overload

With frames in step, `TestOverloadShedsCostlyWrites` failed its case of 400 bytes and 2 s. A trace showed up to 16 small frames in flight on full links.
So we had a client whose requests wait while rounds are long send four small frames in a round. That was the best of five rules on 8 seeds, and we checked it on 16 others. It was not timed on real processes.

| 24 seeds | seeds under 70% | the least |
|---|---|---|
| before | 0 | 73% |
| frames in step | 2 | 0% |
| and four frames in a round | 0 | 70% |

The losers gave reads once or twice as many places as there are writes in flight, paced by the window's own base, or allowed three frames. Their least on 8 seeds was 67, 36, 47 and 79%.

The [collapse in one process](bugs/overload-collapse.md) is not mended. On a busy machine, `overload-patient` had 375 MB of stacks and collections of about a second. Its windows closed to 16, and it lost 42 locks.
We think that only failing calls before their deadlines would bound that, which changes what a call means.
