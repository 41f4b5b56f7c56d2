# An hour of ids, and what the collector marks

## The problem

A cluster that ran the main job [for an hour](an-hour-of-books.md), with a `Once` id on each transfer, served only 105,000 grants a second in its burst. Its nodes had grown from 1.8 to 4 GB. That could be a leak, a cost that grows with the ids, or the machines.

## It is no leak

`BenchmarkHours` plays that load against one ledger, past the moment when ids begin to lapse. This is 7340b564's ledger, on one core of a crowded machine.

| after | million ids | µs a grant | heap, MiB | objects | a whole collection on that core, ms |
|---|---|---|---|---|---|
| 5 minutes | 3.3 | 1.8 | 1,168 | 17,000 | 41 |
| 15 | 9.8 | 1.3 | 1,462 | 30,000 | 40 |
| 30 | 19.6 | 1.6 | 1,918 | 49,000 | 150 |
| 45 | 29.5 | 1.6 | 2,352 | 69,000 | 144 |
| 60 | 39.3 | 1.7 | 2,817 | 88,000 | 154 |
| 65 | 40.0 | 2.0 | 2,865 | 89,000 | 165 |
| 75 | 39.9 | 1.8 | 2,974 | 89,000 | 166 |

An id takes 48 bytes, where [the sizing](../docs/sizing.md#memory) allows 52. Once they lapse their number stays the same, and the heap gains only their traces and some room in the index. With the collector's eighth on top, that is the growth which the cluster had.
A grant's time shows no trend beyond the machine's noise. The rows for 70 and 80 minutes are left out: other programs had used up the machine's memory then, and one batch in each took 92 and 112 s.

## But each collection grew longer

Each 1,024 ids had two objects, for themselves and their dates. They hold no pointer, but the collector must still find and mark each one, and sweep its span. These are its processor times for a process with only an hour's pages, in seven collections each.

| pages | ms |
|---|---|
| none | 0.4 |
| an object for each | 22 to 36 |
| made 64 at a time, with a pointer to each | 4.0 to 6.2 |
| **made so, with a pointer only to each 64** | **1.0 to 1.6** |

A leader's collection otherwise marks for about 5 ms, and [the slowest transfers meet it](where-the-time-goes.md#why-the-last-were-last). So an hour's ids made that several times as long, and a day's would have made it most of a second.
A table makes at most a 64th of its pages at a time, so a small one keeps no spare memory.

## In a cluster

A trial build gave every node 39 million made-up ids at its start. It then ran `workloads/once.json`, with 6 s of burst, on 32 cores that did nothing else. Each row is one run, and times are a transfer's in ms.

| ids at the start | pages | p50, p99 at 120,000 | thousands served in the burst | its p50, p99, p99.9 | µs a grant: the load, the leader, a witness | cores that the host took |
|---|---|---|---|---|---|---|
| 39 million | an object each | 11.9, 24.8 | 398 | 26, 69, 1,557 | 26.9, 5.5, 4.9 | 0.3 |
| 39 million | 64 at a time | 10.0, 17.4 | 400 | 19, 54, 639 | 26.2, 5.9, 5.1 | under 0.1 |
| none | an object each | 8.6, 14.1 | 399 | 18, 48, 393 | 26.4, 6.0, 5.1 | 0 |
| none | 64 at a time | 9.0, 15.4 | 399 | 17, 47, 191 | 26.0, 6.0, 5.1 | 0 |

**An hour's ids do not lower what is served.** The first row was also its machine's first run, with more taken by the host, so it overstates what the new pages gain.

**The hour's burst was most likely short of cores.** The load needs 26 µs a grant, which is over 10 cores in the burst, and it had one machine of 8, less what its host took. We did not run those machines again.

**Ids do cost the burst.** Its p99 is about twice that of the main job, which has 22 to 25 ms, and the hottest account falls behind. An id is a third record for each transfer, so the replay takes 1.3 to 1.8 µs a grant against 1.2.

## What every node marked

Half of a leader's 24,000 objects had nothing to do with it.

| objects | what they were | now |
|---|---|---|
| 7,700 | the parser of all commands' flags, which stays while a command runs | It has only the command that was named. |
| 4,800 | the dashboard's templates | They are parsed at their first use, which also saves every command 13 ms on a crowded machine. |
| about 700 | two patterns with counted repeats, such as `{1,253}` | The length is checked apart. |

That leaves about 10,000. On crowded cores, the median of 21 forced collections marked for 4.2 and 8.4 ms against 12.7 and 13, in turns. The leader also copied each frame into new memory to check its signature, which was 5% of its garbage.
**No gain in the p99 shows:** it was 13.2 and 14.7 ms with these changes, and 12.4 without.

## What stands in the way

A leader makes about 58 KB of garbage for each batch, in 360 objects. Messages that arrive are a ninth of that, the batch's encoding a tenth, and no other place has over a fifteenth.
Leaving out the transfers that meet a collection lowers the p99 by only about 0.7 ms. So we did not give the leader twice the headroom, which would halve its collections for 135 MiB.
