# What the shorter round gained in all

We timed 0.3.0 (0c0e2aae) and "Count the wait for a header against a first write's tolerance" (d6bfce09) in turn on one 32-core machine, each after the floor.
A run was the whole of `harborline.json`, then 4 s at 120,000 with 50 waiters for one record, and then 10 s flat out. The floor's phases took 3 s, and it ran flat out for three of them.
Times are a transfer's, in ms. No run had a wrong answer.

| | p50, p99 at 120,000 | p50, p99, p99.9 in the burst | hand-offs | flat out, thousands | MiB | the floor's p99s and thousands | cores that the host took |
|---|---|---|---|---|---|---|---|
| old | 16.4, 30.2 | 40, 225, 5,767 | 157 | 441 | 1,531 | 7.5, 14.3, 726 | 0.54 |
| new | 9.2, 14.6 | 23, 67, 2,359 | 246 | 519 | 1,514 | 7.0, 9.7, 790 | 0.05 |
| old | 12.2, 17.7 | 26, 65, 3,703 | 188 | 501 | 1,488 | 6.6, 9.2, 798 | 0.01 |
| new | 9.3, 17.4 | 22, 54, 1,950 | 249 | 504 | 1,516 | 6.5, 9.3, 777 | 0.12 |
| old | 13.2, 19.2 | 33, 84, 4,719 | 176 | 489 | 1,504 | 6.8, 16.7, 767 | 0.14 |
| new | 9.5, 14.7 | 22, 60, 2,130 | 217 | 503 | 1,496 | 7.0, 11.1, 780 | 0.16 |

The median fell by about a quarter. The p99 in the burst overlaps the old range, and the rate flat out has not moved.

**In the first new run a witness and the standby stopped,** because their replay of a batch differed from the leader's. So its 519,000 are those of a smaller cluster.
A witness had stopped once in the shorter runs too, where we had not kept its log. "Keep a record that has been found when its request is fetched again" mends the cause.
That commit and "Relay each write at once again" came after these runs.

With half the jobs transfers, 4 s at 400,000 carried 374,000, 383,000 and 386,000. The old version carried 354,000 and 374,000, and its first run passed our limit of 50 s.
The p99 was 2.6 to 2.9 s against 3.2 and 3.7, and the new version's first run peaked at 1,679 MiB. So short a phase flatters both, since workers pile up behind the hottest accounts. It does not compare with the 228,000 that 0.2.0 carried over 20 s.

## Again, after those two commits

`harborline.json` alone, in turn with 0c0e2aae on one machine, which lost at most 0.03 of a core to its host. Every answer was right, and no node stopped.

| | p50 and p99 at 120,000 | p50, p99 and p99.9 in the burst | largest node, MiB | the floor's p99s |
|---|---|---|---|---|
| old | 13.3, 24.1 | 35, 113, 5,046 | 1,479 | 7.1, 11.0 |
| new | 9.3, 14.3 | 24, 70, 2,785 | 1,485 | 6.6, 9.3 |
| old | 12.3, 17.9 | 28, 76, 3,867 | 1,498 | 6.6, 9.2 |
| new | 9.1, 15.2 | 26, 84, 3,178 | 1,504 | 6.6, 9.1 |
| old | 11.7, 17.4 | 28, 78, 4,063 | 1,487 | 6.6, 9.6 |
| new | 9.3, 14.9 | 22, 59, 1,950 | 1,479 | 6.5, 8.8 |

The gain at 120,000 holds. The burst's p99 still overlaps the old range, so it counts as no gain.

## The trial is still ahead

The throw-away trial from which these levers came ran beside 7450c3e6, on a million records with phases of 2 and 3 s:

| three rounds | p99 at 120,000 | p99 in the burst | p99.9 in the burst | a witness's µs a grant at 120,000 |
|---|---|---|---|---|
| the product | 20.7, 20.2, 18.9 | 63, 54, 57 | 1,040, 901, 705 | 20 |
| the trial | 12.7, 11.7, 12.2 | 37, 33, 32 | 162, 106, 51 | 14 |

So the difference is not the host's. We turned the trial's switches off in turn, for 2 s each, and no single one closed the gap. The burst's median was usually 14 to 18 ms with its small levers off.
It was 17 to 22 without the late relays, without sending the batch first, or with witnesses that write the bytes of parts. The product lacks that last lever,
and has the other two in forms that keep their promises and cost more. A trace of the burst also showed 2.3 ms from a certificate to its client, against 0.6 at 120,000. We would look there next.

## With fewer threads and fewer frames

We then timed "Give the main job's figures after the replay's fix" (34f23088) in turn with the code of "Send at most seven small frames in a round" (85991af9). The second has the changes of
[short-of-processors.md](short-of-processors.md), links that make fewer system calls, and a client whose callers take no turns. The runs were like those of the first table, but the floor's phases took 1.5 s.
Every answer was right, and no node stopped.

| | p50, p99 at 120,000 | p50, p99, p99.9 in the burst | hand-offs | flat out, thousands | MiB | the floor's p99s and thousands | cores that the host took |
|---|---|---|---|---|---|---|---|
| old | 10.5, 19.2 | 71, 983, 8,258 | 105 | 354 | 1,546 | 9.2, 14.4, 546 | 0.51 |
| new | 16.6, 28.2 | 104, 713, 7,143 | 185 | 499 | 1,571 | 7.4, 10.5, 714 | 1.29 |
| old | 11.1, 17.9 | 31, 139, 4,260 | 244 | 521 | 1,546 | 7.7, 11.8, 750 | 0.21 |
| new | 9.5, 14.6 | 19, 38, 1,065 | 276 | 470 | 1,574 | 6.6, 8.9, 765 | 0.09 |
| old | 11.1, 18.7 | 25, 69, 3,178 | 204 | 491 | 1,601 | 7.0, 11.8, 733 | 0.23 |
| new | 9.0, 13.7 | 25, 56, 3,375 | 250 | 529 | 1,599 | 6.8, 9.4, 782 | 0.07 |

**Only the saving of processor time is sure: 8% over a whole run.** The host favoured the new version in the last two pairs, and on a quiet host the old one had given 14.9 and 70 ms.
So the p99 at 120,000 has hardly moved. The burst's has probably fallen by a quarter or more, but only two quiet runs say so. Flat out nothing changed.

In the last new run, the 5 s after the burst had a median of 17.7 ms, against 8.2 in the run before. The nodes were less busy than usual, and the host took little. We did not find the cause.

**The trial is still ahead.** On a million records with phases of 2 s, its p99s were 15.5, 15.0 and 13.9 ms at 120,000, and 46, 44 and 47 in the burst.
The product's were 19.4, 23.6 and 23.3, and 60, 67 and 53. The host took 0.04 to 0.4 of a core. The trial's standby writes no checkpoint, and its clients relay only late writes.

## Against 0.3.0, with gateways, the feed and changes of members built in

These are whole runs of the main job, in this order, of 0c0e2aae and e9ec86a5. The floor ran for 3 s at each rate before each. Every answer was right. The manual gives their medians.

| | p50, p99 at 120,000 | p50, p99, p99.9 in the burst | p50, p99 after it | MiB | the floor's p99s | cores that the host took |
|---|---|---|---|---|---|---|
| 0.3.0 | 29.2, 56.3 | 467, 2,130, 7,799 | 17.4, 2,163 | 1,497 | 12.7, 28.0 | 1.95 |
| new | 12.3, 21.2 | 37, 152, 4,719 | 10.5, 18.9 | 1,512 | 8.6, 22.2 | 0.70 |
| 0.3.0 | 13.9, 21.0 | 32, 78, 4,653 | 12.8, 58.9 | 1,501 | 7.1, 10.1 | 0.06 |
| new | 9.1, 13.3 | 22, 50, 2,048 | 8.6, 11.9 | 1,492 | 6.9, 9.5 | 0.02 |
| 0.3.0 | 12.7, 18.2 | 31, 83, 4,653 | 13.4, 50.2 | 1,494 | 6.8, 9.5 | 0.05 |
| new | 9.7, 15.5 | 19, 44, 1,262 | 8.7, 13.3 | 1,467 | 6.7, 11.0 | 0.06 |

The first pair compares nothing, because the host was busy. In the others the p99 fell by 37% and 15% at 120,000, and by 35% and 47% in the burst. The slow spell after the burst did not come again.

## With early commits, permissions and a slightly faster replay

These are 0c0e2aae and "Judge an undated id by the retention that its call is owed" (3b995cc4), in this order, with runs like those of the first table. Memory is the peak by the end of the main job.
Every answer was right. The manual gives the medians.

| | p50, p99 at 120,000 | p50, p99, p99.9 in the burst | hand-offs | flat out, thousands | MiB | the floor's p99s and thousands | cores that the host took |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 12.4, 23.6 | 32, 91, 5,571 | 128 | 485 | 1,515 | 7.1, 9.3, 793 | 0.01 |
| new | 9.1, 14.2 | 19, 41, 1,278 | 267 | 496 | 1,471 | 7.0, 8.8, 797 | 0.02 |
| 0.3.0 | 12.3, 17.4 | 28, 68, 4,915 | 132 | 495 | 1,470 | 6.9, 9.2, 792 | 0.01 |
| new | 9.2, 14.2 | 19, 43, 1,098 | 282 | 508 | 1,466 | 6.5, 9.3, 788 | 0.01 |
| 0.3.0 | 13.2, 18.4 | 40, 219, 5,636 | 170 | 488 | 1,516 | 7.0, 10.2, 797 | 0.09 |
| new | 9.2, 14.5 | 18, 37, 1,008 | 302 | 494 | 1,464 | 6.7, 8.9, 784 | 0.02 |

The hand-offs of 0.3.0 are low partly because it was still working off the burst. The 4% that [the faster replay](replay-at-the-knee.md) gained in 2 s flat out does not show in 10 s.

The new features cost the main job nothing that we could measure. In two short runs each, the code before them (15e823e0) and after them had p99s of 21.0 and 17.1 ms against 18.2 and 18.4,
and of 67 and 44 against 45 and 59 in the burst. Flat out they carried 504,000 and 546,000 against 541,000 and 542,000.

### Other machines were slower

One run of the code after "Pace checkpoints by the log at a peak" gave p99s of 22 and 115 ms, so we timed it in turn with 3b995cc4 on two more machines. These are in the order of the runs.

| machine | | p99 at 120,000 | p99, p99.9 in the burst | MiB | cores that the host took |
|---|---|---|---|---|---|
| 1 | later | 21.8 | 295, 5,112 | 1,534 | 0.34 |
| 1 | 3b995cc4 | 19.2 | 56, 2,523 | 1,469 | 0.18 |
| 1 | 3b995cc4 | 15.6 | 55, 1,819 | 1,473 | 0.07 |
| 1 | later | 15.7 | 62, 2,228 | 1,513 | 0.02 |
| 2 | 3b995cc4 | 28.9 | 623, 5,308 | 1,515 | 0.73 |
| 2 | later | 20.7 | 81, 3,473 | 1,519 | 0.37 |
| 2 | later | 17.1 | 53, 2,294 | 1,488 | 0.08 |
| 2 | 3b995cc4 | 15.0 | 52, 1,819 | 1,471 | 0.02 |

The first run on each new machine was slow, whichever code it had. In the quiet runs the later code's p99.9 was a quarter higher, and it took about 30 MiB more. That may be the price of its faster checkpoints, but two pairs do not prove it.

## The last figures

These are whole runs of the main job on one machine, in this order. The last version is 9cadb481. After it came only small changes to the client's stack, the ledger's undo and the bench's pacing.
No answer was wrong. The first version, 6cece23, never started 490,000 to 960,000 of its jobs.

| | p50, p99 at 120,000 | thousands served in the burst | its p50, p99, p99.9 | MiB | the floor's p99s | cores that the host took |
|---|---|---|---|---|---|---|
| 6cece23 | 133, 533 | 124 | 11,928, 21,234, 27,787 | 1,547 | | 0.06 |
| 0.3.0 | 18.4, 28.7 | 386 | 51, 688, 7,471 | 1,522 | | 1.64 |
| last | 9.2, 17.4 | 399 | 21, 56, 1,868 | 1,484 | 7.5, 12.7 | 0.15 |
| 6cece23 | 92, 176 | 139 | 9,962, 20,447, 26,739 | 1,539 | | 0 |
| 0.3.0 | 13.9, 21.0 | 398 | 28, 74, 4,325 | 1,490 | | 0.21 |
| last | 9.2, 15.9 | 399 | 18, 41, 860 | 1,484 | 7.0, 11.6 | 0.12 |
| 6cece23 | 82, 166 | 141 | 9,306, 19,661, 26,477 | 1,545 | | 0 |
| 0.3.0 | 12.9, 18.9 | 398 | 29, 71, 4,391 | 1,504 | | 0.12 |
| last | 9.2, 15.6 | 399 | 19, 47, 1,393 | 1,485 | 7.0, 10.1 | 0.16 |

## The loads that we had not tuned to

We timed these late, and should have done it first, because two had become slower unnoticed. Each row is one pair of 0.3.0 and e3bcf4e0, with phases of 3 s on at most a million records.
`warm-records`, the agent and the commands ran on daf389e5 with the fix for large values.

| load | p99 in the first phase, old and new | thousands in the second, old and new |
|---|---|---|
| `peak` | 32, 16 | 434, 539 |
| `only-reads` | | 632, 680 |
| `only-writes` | 63, 22 | 212, 238 |
| `many-records` | 17, 14 | 236, 357 |
| `netting` | 20, 19 | 235, 281 |
| `once` | 25, 23 | 353, 350 |
| `small-values` | 21, 16 | 515, 543 |
| `uneven-values` | 18, 15 | 431, 392 |
| **`large-values`** | 36, 193 | 5, 2 |
| `many-clients` | 135, 168 | 177, 188 |
| `witnesses-20ms` | 125, 121 | 239, 246 |
| `apply-clients-2000` | 10, 7 | 118, 118 |
| `apply-heavy-skew` | 10, 8 | 399, 399 |
| `apply-fee` | 13, 9 | 706, 649 |
| **`apply-peak`**, three pairs | 12, 9; 15, 11; 12, 10 | 978, 751; 859, 709; 916, 745 |
| `warm-records`, busy host | 130, 28 | 291, 261 |
| `witnesses-2ms`, busy host | 67, 162 | 340, 299 |
| `long-holds`, busy host | 79, 100 | 340, 236 |
| `heavy-skew`, busy host | 3,899, 6,357 | 14, 10 |

In the last four, the host took 0.8 to 3.7 cores from the new version and less from the old, so they compare nothing. Nor does one pair settle the p99 of `many-clients`.

[Large values are mended](thin-links.md#what-it-cost-on-wide-links). **The peak of `Apply` is not.** It is not the replay, since `BenchmarkApply` takes 3.1 µs in both versions, and more threads gave only 739,000.
A call takes no more processor time, so some stage waits. Three builds from along the way gave 809,000, 767,000 and 786,000, so most of the loss probably came before "Keep a writer's locks on a thin uplink, and links within a node's memory".

The agent's rates are within 12% of those of 0.3.0, and mostly higher. With a million records, `import` fell from 7.9 to 5.4 s and `export` from 4.7 to 3.3, and the other long commands are within a tenth.
Most short commands took up to 16 ms longer, and a backup of 100 records 104 ms against 62, in single runs that we did not follow up.

The peers ran beside the build that has the fix for large values. The run against `up` is of e3bcf4e0.

The manual's rows for peaks, hot records, crowds and shards are single runs of 83f86fb2. The host took up to 0.3 of a core, and one core beside the 16 shards.
Several are worse than earlier runs on other machines: 224 hand-offs against 282, 347,000 for `half-transfers` against 383,000, and p99s of 77 and 54 ms for 250 and 2,000 clients against 68 and 45.
No older build ran beside them, so we cannot say whether that is the machine or the code.
