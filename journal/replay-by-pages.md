# The replay, counted by pages

## The problem

[Earlier work](replay-in-a-burst.md) had left a grant at 1.41 µs on a witness in the burst, where a warm benchmark took half of that and the floor takes 0.73. Fetching ahead had lost three times, and nobody knew why.
A node's memory was at its limit of 1,536 MiB, and [the leader's collections](where-the-time-goes.md) were behind half of the slowest transfers.

## How we measured

`BenchmarkWorkloads` plays a file of `workloads/` against one ledger. Its jobs meet and wait as real ones do, a batch has 400 grants as in the burst, and the clients' work between batches cools the caches.
Several builds ran it as processes that took turns every eight batches, on another core for each batch, and compared their roots. A figure is the median ratio of a turn's processor time to the start's.
On a crowded Zen 4 that repeats to 1 or 2%, and the start took 1.3 to 1.7 µs a grant, as in a cluster. Left on one core it took 1.1.

## The roofline

**A cold page costs more than its lines.** We asked for each record a few steps ahead, with one prefetch instruction for each line, so that the misses would hide behind the steps between. That was 14% slower.
Each such request took about 170 ns, and all of it showed in the instruction that was not to wait. The same records take 110 ns each in a loop of loads, and a single line 55.
Our reading is that the instruction waits for the page's address, which in a virtual machine is a walk through two sets of tables. Walks overlap only with each other, so only a loop that does nothing else is fast.
That would also explain why huge pages for the heap gained nothing, if the host's own pages are small. We have no counters that could confirm it.

| for a grant with its end, in the main job | count | ns each | least | measured, of 1,400 |
|---|---|---|---|---|
| pages at random: the index, the record, and the record again at its release | 3 | 55 | 165 | 250, with the next row |
| their further lines | 8 | 11 | 90 | |
| blocks of SHA-256 | 5.8 | 20 to 27 | 115 | 200, with the copying around them |
| bytes written: 350 of parts, 310 of undo, 50 of the feed's notes | 11 lines | 11 | 120 | 300, and 140 of that was the parts' copy |
| a batch's own pages, one by one: sessions, writers, rings, code | 105 µs a batch | | 0 | 260 |
| parsing, the rules and the accounts | about 1,300 instructions at least | | 250 | 390 |
| in all | | | **740** | |

So the floor's 0.73 is about the least for these entries. At 120,000 grants a second a batch has 70 grants, and its own pages are half of its time.

## What each change gained

| commit | the main job | others |
|---|---|---|
| "Leave parts in the memory in which they were written, and use that again" | **0.87**; 0.92 with 70 grants in a batch | 1,000 clients 0.99 |
| "Keep pointers out of the undo's steps, so that the collector skips them" | 0.97 | `warm-records` 0.99 |
| "Fetch a crowd's part writers together" | 1.00 | 1,000 clients **0.90** |
| "Make room for a wide request's steps at once" | | an `Apply` of 10,000 legs **0.54**, and 0.70 if it makes its records |

All of them together, against the start:

| the main job | `half-transfers` | `only-writes` | `warm-records` | `uneven-values` | `many-records` | `netting` | 1,000 clients | the main job, left on one core |
|---|---|---|---|---|---|---|---|---|
| 0.87 | 0.87 | 0.86 | 0.87 | 0.86 | 0.93 | 0.96 | 0.97 | 0.92 |

So the small gains do not add up as their rows say, and a crowd has gained little.

### Lent memory

Each part was written into its writer's buffer and then copied into new memory. [Twice before](replay-rebuilt.md#lean-witnesses) we had not dared to reuse that memory, since results, links and checkpoints read a part at any later time.

| how a part ends | time |
|---|---|
| copied into new memory | 1 |
| copied into memory that is used in turn | 0.96 |
| left where it is, and the writer gets new memory that is not cleared | 0.96 |
| not kept at all, as a bound: the writer writes over it | 0.92 |
| **left where it is, and the writer gets memory that is used in turn** | **0.88** |

The last beats the bound. We think that a buffer which another core has just written is slower to write than a cold one.

It is safe because a part does not point to that memory. It points to a `Loan`, which only the node's core reads.

- Whoever asks for the bytes gets a copy, and the loan then has that copy too.
- The memory goes back once a *settled* batch has acknowledged the part, so no undo needs it. A result that is older finds the part gone, and delivers nothing. Reading it all the same stops the node, and never shows other bytes.
- A part that nobody acknowledges gets its own memory after 64 batches. So a dead client keeps only what it is charged for.
- A leader sends every part, so its links read the lent memory, and say when they have. Memory that a link has not given back is never used again, and counts against the limit of 32 MiB until it is collected.
- Parts of under 512 bytes are still copied. Lending those too cost a crowd 9%.

A ledger now allocates about 40 bytes a grant, where parts alone took 350.

### Memory

The collector let the heap grow by a quarter, though nearly all of it is records that it never scans. It now allows an eighth, and another eighth of what has pointers.
The undo's steps had two pointers each, and were most of what a collection scanned: 22 MB after an import, and 8 ms on an idle leader. They now have numbers in their place.

## In a cluster

The start and the build up to "Send a leader's parts from the memory in which they were written" took turns on 32 cores with no AVX-512. The main job had 4 s at 120,000, 6 s of the burst and 3 s flat out.
**The host took up to four cores, so only the memory compares.** Times are a transfer's, in ms.

| | cores taken | p50, p99 at 120,000 | in the burst | thousands flat out | largest node, MiB |
|---|---|---|---|---|---|
| before | 3.9 | 23, 40 | 47, 279 | 440 | 1,472 |
| after | 2.7 | 15, 29 | 31, 60 | 525 | **1,393** |
| before | 3.1 | 17, 25 | 33, 69 | 531 | 1,503 |
| after | 0.8 | 10, 19 | 19, 34 | 638 | **1,405** |
| before | 1.5 | 12, 18 | 25, 47 | 578 | 1,510 |
| after | 0.2 | 9.2, 15 | 17, 31 | 679 | **1,389** |

Three later pairs had a quieter host, and the other work of the same days in the new build. They are [the runs of a start](starts-and-returns.md#again-with-lent-memory).
The largest node had 1,350 to 1,379 MiB against 1,448 to 1,490. The p99s overlap: 13.4 to 13.8 ms against 13.2 to 24 at 120,000, and 25 to 31 against 26 to 70 in the burst.

## Traffic that it handles badly

The first column is the benchmark's, for the start, where the main job took about 1.6. The others are one run of each build in those clusters, on a million records or fewer.

| load | µs a grant | cores taken | p99 at its usual rate | thousands flat out |
|---|---|---|---|---|
| `half-transfers` | 2.0 | 2.2; 1.3 | 49; 24 | 279; 303 |
| `only-writes` | 1.8 | 0.9; 2.4 | 25; 61 | 253; 220 |
| `warm-records` | 2.1 | 1.9; 1.0 | 33; 36 | 284; 292 |
| `many-records` | 1.4 | 0.7; 0.4 | 21; 14 | 383; 383 |
| `netting` | 1.4 | 0.6; 0.1 | 18; 18 | 331; 322 |
| `uneven-values` | 2.0 | 0.1; 0.8 | 17; 18 | 476; 421 |
| 1,000 clients | 6.4 | | | |

**None of those peaks is the replay's.** A write costs at most a third more than a read, so at those rates the thread is idle for half of the time. Flat out their transfers have p99s of 0.4 to 4 s, while the busiest witness uses under 2.3 cores:
the workers queue behind each other's locks, and each hand-off takes a round. The worst gaps in the ledger were elsewhere, in a crowd's parts and in one wide job.

## What lost

| | the main job |
|---|---|
| Asking for each record a few steps ahead, in groups of 512 ("Try asking for each record …") | 1.14, and 1.20 for such groups alone |
| Marking changed records for supplements 16,384 at a time ("Mark changed records many batches at a time") | 1.00, where leaving the marks out gave 0.96 |
| Fetching a crowd's writers once more before their operations | nothing |

These were timed only as bounds, in "Time bounds on reusing parts' memory …":

| not built | time | why |
|---|---|---|
| A release that touches no record | 0.91 | The bound has no reader that meets a writer, and no look at the old ticket before the next grant. We expect half of it. Every reader of a held record would have to turn its entry back, and a miss there would grant a lock twice. |
| Half as much undo for a release | 0.98 | It needs a second kind of step in the undo and in the audit. |
| Pairs of hashes in place of AVX-512 | 0.98 on Zen 4 | On Intel that had cost 7%. |
| Hand-offs whose hashes wait | 0.94 of `warm-records`, by its profile | Parts, the undo and the contested grants would need mending afterwards. |

## What stands in the way

A grant now takes about 0.87 of its earlier time, or 1.2 µs by arithmetic, against the least of 0.74. No function has a tenth of what is left, and the three pages at random cannot be hidden on this machine.
[A transfer in the burst](where-the-time-goes.md#what-a-transfer-waits-for) waits for replays during 1 ms of its 14.5, so even the floor's replay would take off under half a millisecond.
