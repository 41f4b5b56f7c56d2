# Sharing a batch among threads

**Rules 5 have one pass and no lanes. See [express.md](express.md).**

## The problem

In the burst one thread replayed a grant in 2.0 to 2.4 µs, so 400,000 a second took 80 to 96% of it, and more than all of it on a slow day. The profile was flat:
a third waited for memory, a third hashed, and nothing else passed 8% ([replay-limit.md](replay-limit.md)). The floor is slower in a cluster than alone by the
same factor of 1.8, so that gap is the machine's, and no fault to be found.

## Options

| | |
|---|---|
| Prefetch instructions in a pipeline; a second thread for the parts; lanes by record | Each had [lost before](replay-cost.md). |
| Two stages: the rules on one thread, hashes and parts on another | Not built. By the profile the second stage would still take 1.4 µs, and the rules need the sizes of parts and the values for `Add`. |
| Lanes that give exactly the serial result | Not built. Every contended operation is a barrier, a frame is a run of one session, and so there is one frame between two barriers. Any slip would also make nodes with different cores disagree, and accuse an honest leader. |
| A release whose hash follows from its grant's, with no hashing | Not built. About 7%, for a new kind of entry in every verifier. |
| **Three passes as the rule on every node, and lanes by session for the first two** (321cd6b) | below |

The passes are: releases that have their records to themselves, requests for free records that nothing else in the batch names, and the rest in order. A lane
owns its sessions' parts and requests, and in the first two passes no two operations share a record, so lanes need no lock. Because the order is part of the
rules, the only thing that more threads can get wrong is a data race, which the race detector sees. The simulator's nodes have one to three lanes each.

What it gives up: how frames are cut into batches can now change the entries. A request that would have queued behind a release in its own batch is granted at
once. Tickets are still drawn in the order of the frames, which is what the promises need, and a test checks that apart from the reference.

## What it gained

3 million records, 8 s at 400,000 grants a second, all on one 32-core machine. Each row is one run, and the rows of one pace share a machine. Times are in ms.

| threads | pace ([batch-depth.md](batch-depth.md)) | the leader's µs a grant | a transfer's p50 | p99 |
|---|---|---|---|---|
| 1 | as before | 2.5 | 45 | 139 |
| 2 | | 2.4 | 46 | 168 |
| 4 | | 2.1 | 57, 236 | 377, 811 |
| 1 | three in a round | 2.1 | 57 | 385 |
| 2 | | 1.9 | 37 | 98 |
| 4 | | 1.7 | 29 | 82 |
| 1 | four in a round | | 356 | 1,573 |
| 2 | | 2.0 | 34 | 88 |
| 3 | | 2.0 | 45 | 225 |
| 4 | | | 119 | 901 |
| 1 | as chosen, on a fast and quiet machine | 2.0 | 26 | 93 |
| 2 | | 1.8 | 28 | 73 |
| 3 | | 1.8 | 37 | 101 |

Witnesses had four processors in the first two groups, and so never more than two threads. On the last machine a batch cost 0.27 ms and 1.79 µs a grant with
one thread, and 0.38 ms and 1.47 µs with two. **So lanes alone gained nothing, and on a fast machine they still gain little.** What they buy is margin: on
a slower machine one thread fell behind in the burst and two did not. Flat out, one pair each against 5e5075e, which also lacks the other changes of that day:

| | before | after |
|---|---|---|
| held locks, grants a second | 355,000 | 412,000 |
| `Apply`, transfers a second | 341,000 | 447,000 |
| half the jobs transfers, grants a second | 206,000 | 229,000 |

Two threads it is, with two lanes each, so that one which wakes late finds a lane left. On [separate machines](pace-on-separate-machines.md) of four cores the second thread gained nothing, and is not used (b6a1a46).

A fee account gains little, since every transfer names it and so runs in the third pass. That is 213,000 transfers a second, or 4.7 µs for three records on one thread. It was
68% of the rate without a fee account and is now 50%, against a target of 60, because only the other rate rose. Closing that would take lanes within one operation.

## The limit

With four threads the leader's caller still ran 3.1 of 8 lanes, and then waited 0.9 ms a batch for the others. Helpers began 0.2 ms late on average. The
machine never had fewer than 7 idle processors, whatever waited: these kernels pack threads onto few processors. Four tasks of 100 µs took `BenchmarkEach`
390 to 560 µs on an idle machine, and 180 to 220 on a busy one. The 25 that run seem to share cores: with a spinning loop of the lowest priority on each processor, the backlog grew by a
quarter of the load. So the machine is full, and the load generator is two fifths of it. More threads only move the wait.

## Smaller steps, taken with it (088a1ab, 321cd6b)

They were too small to time in a cluster. These are from benchmarks and profiles.

| | |
|---|---|
| pad a short input, and hash it in one call | 158 to 118 ns for an entry, of which the instructions take 86 |
| read a release, or a request for one record, without a `Coder` | decoding was a tenth of the replay once the passes read requests twice |
| a list of runs for the arena, in place of one of pages | its look-up was 4% |
| clear a request when it is reused, not when it is settled | 3 to 4% of the leader's thread |

`BenchmarkExtend` with one lane took 1.13 µs a grant with the passes and the faster hash, and 1.07 with neither. So the passes cost about what the hash saves.

## Wrong guesses

- That the serial rest would bound the gain. It is 0.14 µs a grant.
- That a witness with a faster replay would lose its queue. The leader sped up too, and the pace kept the queue.
- That reused lists could be cut back without being cleared. They kept old batches alive, so a reader could fill every node's memory (30948a2).
