# Waves, batches and the leader's collector

## The problem

At 120,000 grants a second a transfer's p99 was about twice the floor's, and the aim is 1.6 times. [The table](where-the-time-goes.md) named two things: a third of a typical transfer waits for its frame and its batch, and the slowest hundredth meets a collection.
All runs had one 32-core machine. Times are a transfer's, in ms.

## A whole checkpoint costs little

The main job's 25 s have no whole checkpoint, so one traced run of 7340b564 stayed at 120,000 for 110 s before its burst. From the 80th second on, two witnesses at a time saved 20 to 43 MB a second, where supplements take 9 to 13.

| seconds | 0 to 60 | to 70 | to 80 | to 90 | to 100 | to 110 | the burst | 5 s after it | the floor; its burst |
|---|---|---|---|---|---|---|---|---|---|
| checkpoints | | | | yes | yes | yes | wait | yes | |
| p50 | 9.0 | 8.6 | 8.3 | 8.6 | 8.8 | 8.8 | 14.2 | 8.6 | 5.1; 6.6 |
| p99 | 14.1 | 13.3 | 11.8 | 13.4 | 13.2 | 14.3 | 27.4 | 12.9 | 7.0; 9.8 |
| p99.9 | 22 | 34 | 14 | 28 | 17 | 29 | 50 | 20 | 8; 12 |
| p99 away from all collections | 13 | 12 | 11 | 12 | 12 | 13 | 23 | 12 | |
| cores that the host took | 0.21 | 0.06 | 0.03 | 0.04 | 0.06 | 0.04 | 0.04 | 0.03 | |

The largest node had 1,378 MiB. A checkpoint added about 0.3 ms to the median, so we changed nothing for it. A p99.9 near 30 is mostly one collection in the load.

## The leader's collector

The leader made 88 MB of garbage a second, and a witness 117. A fifth of the leader's was messages as they were read, and a seventh the batch's encoding. No other place had a tenth.
So it collected every 2 s. A mark took 5.5 ms: 4.6 in Go's worker and 0.8 in assists. Transfers near one had a p50 of 11 and a p99 of 19. Near a witness's they had 9.1 and 15, much as all others.

Go gives its collector a quarter of the threads. Of three, that is no whole one, so the worker takes turns on the round's. We forced a collection every 0.25 s, and drew the leader's threads anew for each. The host took 0.4 cores.

| the leader's threads | p50 and p90 between collections | within 10 ms of one |
|---|---|---|
| 3 | 8.7, 10 | 11, 15 |
| **4** | 8.7, 11 | 10, 13 |
| 5 | 9.0, 11 | 10, 13 |
| 6 | 9.4, 11 | 11, 14 |

So a coordinator now has at least four.

## A frame that left just too soon

A delivery wakes a **wave** of callers, and the client's next frame [should leave as the last of them has answered](client-waves.md). Otherwise it leaves by the clock, and the more frames are in flight, the later.
But a delivery also ends a frame's flight. So that time had often just passed, and a frame left at the very moment of the delivery. The wave's commits then waited 0.8 ms for the next.
In the simulator 55% of a busy client's releases missed their frame so. Now none does, since a wave that has begun gets an eighth of a round.

We found it only because the simulator denied the next section's idea the gain that arithmetic had promised.

## Batches that wait for a wave

Batches come every 1.2 ms, and a wave's frames reach the leader about 3 ms after their batch was cut. So they just miss one, and wait 0.7 ms for the next. A leader that cut as they arrive should save 1.4 ms of a transfer.

The variants took turns for 0.5 s each in one cluster, with a million records at Zipf 0.5. **The host took 0.8 cores at 120,000,** from all alike, and 0.1 in the other phases. So the second figure is the p50 less twice the time from a cut to its delivery, which is steadier.
The commits are "Time batches that wait for the answers to the last deliveries" and "Time frames that wait for a wave that has begun". The rows after the third include it. The product has only that row's wait, since in the simulator the second row added nothing to it.

| | at 120,000: p50, the rest | batches a second, busy cores | beside a held record: p50, the rest | its hand-offs a second | p50, p90 at 380,000 |
|---|---|---|---|---|---|
| as it was | 9.5, 3.9 | 797, 18.4 | 8.7, 3.4 | 287 | 14.9, 19 |
| the rest of a wave gets a frame of its own | 9.0, 3.6 | 791, 18.2 | 9.0, 3.4 | 261 | 15.1, 20 |
| that, and **a frame waits for a wave that has begun** | 8.8, 3.4 | 792, 17.9 | 8.7, 3.2 | 282 | 16.2, 23 |
| twice as many frames by the clock | 8.8, 3.2 | 793, 19.0 | 8.6, 3.1 | 273 | 16.1, 21 |
| fewer frames by the clock | 9.6, 3.9 | 774, 17.2 | 8.7, 3.4 | 289 | 15.0, 20 |
| batches 1.0 ms apart | 9.3, 3.4 | 923, 18.7 | 8.4, 2.9 | 283 | 16.3, 21 |
| 1.5 ms apart | 9.8, 4.2 | 631, 17.3 | 8.7, 3.4 | 295 | 15.4, 20 |
| fewer frames, and a batch once 75% of the clients have answered | 9.2, 3.7 | 590, 17.0 | 9.1, 3.7 | 296 | 15.4, 25 |
| once 90% have | 9.2, 3.7 | 590, 16.5 | 8.9, 3.5 | 301 | 14.6, 20 |
| 75%, with two batches in flight and no hurry for a hand-off | 9.1, 3.6 | 572, 16.4 | 8.8, 3.5 | 264 | 14.6, 18 |

The last three columns have only 1.5 s for each row, and the burst's differ more by the witnesses' stages than by anything that these variants change.

**The arithmetic was wrong.** The leader must wait for the slower clients, so a wave's turn takes 3.5 ms and not 3, and a new request waits for half of a longer gap. Batches that follow waves are no quicker.
They do save a quarter of the syncs and a tenth of the processor time, which may be worth having where those are short. In the simulator they added 0.6 ms to the p99, and failed two tests of pace. We did not keep them.

## Small levers

These were drawn anew every 0.25 s, by the commit "Time who polls the network, the threads and the disk's steps behind switches". Figures are the effect on the median, in percent.
**The host took 2.7 and 2.0 cores, so by our rule they compare nothing.** The standard errors were 1 and 5. We kept none.

| lever | at 120,000 | at 380,000 |
|---|---|---|
| another thread takes over the polling at once, in the leader | −2 | −5 |
| in a witness | 0 | 0 |
| in the load | +1 | +7 |
| a witness gives up its processor before a sync | 0 | −12 |
| a witness on 4 threads | +2 | −3 |
| saves and blanks in steps of 64 KiB | +4 | −13 |
| bound: no note of the log's end | −1 | +7 |

The thread that waits for Go's sockets runs the first goroutine that they wake, and until another thread falls idle nobody polls. We had guessed that this is why a message takes 0.2 ms. It is at most a small part.
The fourth row needs a private function of Go's runtime. It deserves a quiet run in the burst.

## What stands in the way

- **The median.** The floor's p99 is 1.37 times its median. With such a tail we would need a median of 8.2 to meet the aim, and no collection at all: the best span had 8.3 and 11.8, where the aim was 11.2.
- **The round is a chain of small steps.** It takes 2.0 ms to a certificate, of which 0.7 is the shared disk's sync, and 0.5 more to the client. No lever here shortened it beyond the noise.
- **A held record changes hands once in a round and a frame,** which is 3.4 to 3.8 ms. No pace of batches gave over 301 a second, and the rest gave 261 to 296.
- **In the burst the p99 is 23 away from all collections,** and 25 away from the load's alone. The aim was 21.6.

Two faults are not mended, and we did not try. [A needed witness that is slow](starts-and-returns.md) must first replay what it lacks, and only slowing the whole shard beforehand would prevent that.
[A slow leader](limits-on-separate-machines.md) stays, since the witnesses cannot tell its host's delay from its load, and a standby has no rounds to compare.
