# The replay, one sync and checkpoints together: every run

Each of the three has its own gain on its own page: [express steps](express.md), [blanks](blanks.md) and [checkpoints](checkpoints-in-a-burst.md). This page has the whole, beside 0.5.0 and the floor.
The builds took turns on a machine of 32 cores that ran nothing else, with a new seed and a new cluster for each run. Every answer was right. Times are a transfer's, in ms.

## The main job

The first three pairs ran 84d61a36 and went on flat out for 3 s. The others ran d5f3dd6e, on another machine.

| build | p50, p99 at 120,000 | burst p50, p99, p99.9 | p99 after it | thousands flat out | largest node, MiB | cores stolen |
|---|---|---|---|---|---|---|
| 0.5.0 | 13.4, 29 | 84, 1,933, 10,486 | 4,260 | 336 | | 0.37 |
| new, **compares nothing** | 13.8, 25 | 35, 688, 4,129 | 21 | 559 | | 0.71 |
| 0.5.0 | 12.9, 24 | 58, 1,360, 8,126 | 1,851 | 554 | | 0.06 |
| new | 9.2, 14.7 | 14.7, 26, 78 | 14 | 592 | | 0.02 |
| 0.5.0 | 12.4, 20 | 27, 75, 3,834 | 45 | 563 | | 0.04 |
| new | 11.4, 24 | 18, 58, 1,114 | 274 | 588 | | 0.02 |
| 0.5.0 | 13.6, 23 | 33, 283, 5,112 | 32 | | 1,647 | 0.11 |
| new | 9.9, 16 | 17, 39, 233 | 17 | | 1,456 | 0.24 |
| 0.5.0 | 15.7, 135 | 36, 145, 5,702 | 119 | | 1,653 | 0.04 |
| new | 12.7, 24 | 21, 87, 1,999 | 14 | | 1,484 | 0.07 |
| 0.5.0 | 11.9, 18 | 37, 94, 6,750 | 1,343 | | 1,694 | 0.02 |
| new | 9.7, 19.5 | 18, 45, 549 | 36 | | 1,476 | 0 |
| the floor, six runs of 3 s a phase | 4.7 to 5.1, 6.4 to 7.4 | 5.8 to 6.8, 8.8 to 11, 10 to 15 | | 749 to 808 | | 0 to 0.12 |

**The gain is real, and every target but that for memory is missed.** At 120,000 the two builds' p99s overlap. The trial build had 12 to 13 and 18 to 24 ms, and 693,000 to 778,000 flat out.

What lies between the trial and the product is not measured yet. These are the known differences:

- A grant's replay takes 1.6 µs in the burst, where the trial had 1.15 with no undo and no marks for supplements.
- The trial had the timer slack and an undated sweep of relays, which [were not built](round-levers.md).
- The trial wrote no checkpoints at all. The product writes them, and supplements, at 120,000. A phase's p50 there is either about 9.5 or about 12, in quiet runs too, and we suspect that the slow ones are those with a checkpoint under way.
- The client's window changed at the same time, and was not timed alone on this job.

## The main job again

f53a1958 [saves an import once](slow-moments.md), and has a faster replay and a client that sends fewer frames. It took turns with a5c94427, which is the "new" build above, on one machine. The last two pairs went on for 3 s with 50 waiters for one held record, and for 2 s flat out.

**The job's 25 s now have no whole checkpoint,** since the first comes about 75 s after its import. They have supplements. So the last row stayed at 120,000 for 100 s before its burst, and gives the first 70 s and then each 10 s.
By arithmetic checkpoints ran in its last 20 s or more, when its p50 rose by a millisecond. We did not log them.

| build | p50, p99 at 120,000 | burst p50, p99, p99.9 | p99 after it | hand-offs a second | thousands flat out | largest node, MiB | cores stolen |
|---|---|---|---|---|---|---|---|
| a5c94427 | 21.5, 541 | 38, 573, 5,308 | 266 | | | 1,547 | 0.08 |
| f53a1958 | 9.7, 377 | 15.7, 336, 1,229 | 12.2 | | | 1,556 | 0.03 |
| a5c94427 | 8.6, 13.8 | 14.2, 24, 55 | 71 | 159 | 600 | 1,521 | 0.02 |
| f53a1958 | 8.0, 12.4 | 13.3, 22, 48 | 13.2 | 312 | 729 | 1,516 | 0.02 |
| a5c94427 | 9.1, 18.4 | 18.2, 52, 360 | 31 | 203 | 622 | 1,531 | 0.02 |
| f53a1958 | 9.1, 14.3 | 16.3, 32, 344 | 15.4 | 274 | 678 | 1,505 | 0.26 |
| f53a1958, for 110 s | 7.9, 12.0; 7.7, 11.3; 9.0, 14.0; 8.8, 12.7 | 14.0, 28, 59 | | | | 1,481 | 0.04 |
| the floor, after each pair | 4.8 to 5.2, 6.7 to 7.6 | 6.1 to 6.4, 9.2 to 10, 11 to 15 | | | 730 to 778 | | 0 |

The new build is ahead in every pair, but the ranges overlap, and the old one's best run beats the new one's median. **No target for a p99 is met.** The best run had 1.85 and 2.4 times the floor's, against 1.6 and 2.2.
Both builds stalled for about half a second in the first pair, though the host took no cores. These runs had no stamps, so the cause is not known. An earlier machine's first run had one write to the log that took 197 ms, so we suspect the disk.

Straight after an import of 3 million records, the scenario `refill` took 5.3 s under 10,000 grants a second, with a longest gap of 25 ms.

## The main job a third time

0f5147e8 has [lent memory](replay-by-pages.md) in the replay, [quicker hand-offs](round-hand-offs.md) and [saves that rest](stalls.md). It took turns with 3a1a9645, which is f53a1958 in all that matters here. Each run went on with 50 waiters for 3 s, and flat out for 2.

| build | p50, p99 at 120,000 | burst p50, p99, p99.9 | p99 after it | hand-offs a second | thousands flat out | largest node, MiB | cores stolen |
|---|---|---|---|---|---|---|---|
| 3a1a9645, **compares nothing** | 11.4, 21 | 19.7, 60, 2,130 | 17 | 259 | 609 | 1,525 | 1.2 |
| 0f5147e8 | 8.7, 14.1 | 13.4, 24.6, 54 | 22 | 232 | 694 | 1,408 | 0.08 |
| 3a1a9645 | 8.5, 13.6 | 14.0, 24.3, 67 | 31 | 251 | 659 | 1,475 | 0.05 |
| 0f5147e8 | 8.6, 13.1 | 12.8, 23.0, 48 | 20 | 251 | 743 | 1,374 | 0.03 |
| 3a1a9645 | 9.2, 13.8 | 15.5, 30, 87 | 28 | 204 | 611 | 1,480 | 0.26 |
| 0f5147e8 | 8.6, 13.4 | 13.4, 24.3, 49 | 26 | 273 | 731 | 1,408 | 0.05 |
| the floor, after each pair | 4.9 to 5.0, 6.8 to 7.0 | 6.7 to 6.8, 10.3 to 11.2, 13 to 15 | | | 765 to 793 | | 0.1 |

**The p99s have not moved.** The new build has a lower p99.9, a higher peak and less memory than both quiet runs of the old one.

Four pairs on another machine came first, and compare nothing. The host took 0.4 cores from the old build's first run, which had 21, 48 and 819 ms, and 2.5 to 7 from the other seven.
Their burst's p99 was 71 to 4,391 ms for the old build, and 86 to 3,408 for the new.

A start after the burst took 8.7 and 8.1 s, on a third machine. Before the saves rested it had taken 6.2 to 6.4 on a fourth. [The standby's rests had cost that](the-standby-at-a-start.md), and it now takes 5.2 to 5.5.

## The released build

74c0a580 took turns with 7340b564 and the floor on one machine, with a new seed for each run.

| build | cores that the host took | p99 at 120,000, and the floor's | in the burst, and the floor's | hand-offs | thousands flat out, and the floor's |
|---|---|---|---|---|---|
| 7340b564 | 1.93, which compares nothing | 22.0, 7.4 | 79.9, 11.1 | 158 | 574, 775 |
| | 0.28 | 15.5, 7.2 | 27.7, 10.0 | 262 | 697, 766 |
| | 0.11 | 15.0, 6.9 | 25.3, 10.0 | 288 | 738, 761 |
| 74c0a580 | 0.25 | 14.5, 7.3 | 26.1, 11.7 | 150 | 595, 763 |
| | 0.14 | 14.7, 7.2 | 24.3, 12.0 | 280 | 725, 772 |
| | 0.56, which is just too much | 15.4, 7.0 | 29.2, 9.8 | 264 | 663, 784 |

**No gain shows.** The p99s are 3 to 5% lower, which is within the spread of one build. The new build's first run was slow in its last two phases, and we do not know why. Its other quiet run is within the old build's range, so we can neither show nor rule out a lower peak.

## Other loads

These had a million records and phases of 3 or 4 s, which flatter a load whose hottest records fall behind. The host took under 0.3 cores, but for the runs in brackets.

| load | 0.5.0 | new |
|---|---|---|
| hand-offs a second of one held record, beside 120,000 | 170, 176, 176 | 212, 230, 242 |
| `apply-peak`, thousands flat out | 639, 660, 661 | 732, 782, 779 |
| the main job's mix by `Get` and `Update`, likewise | 643, 676, 650 | 766, 790, 738 |
| `half-transfers` with Zipf 0.3: p99 at 120,000 | 30, 21, 22 | 17.4, 15.5, 17.2 |
| its burst's p99 | 414, 182, 164 | 94, 124, 87 |
| `--processes 16` with Zipf 0.5: p99 at 120,000 | (71), 37, 31 | 29, 25, 25 |
| its burst's p99 | (926), 108, 94 | 74, 57, 69 |

## The slice

`scripts/agent-slice` ran once each way. At 120,000 the 1,563 verifying workers had a p99 of 69 ms, and one direct client in their place 29. The host took 0.35 and 0.07 cores.
Of their 25,000 grants a second in the burst they got 11,500, and the direct client 15,400, while the other fifteen parts were nearly all served. So the script's timed part is short of something either way, and we have not found what.
