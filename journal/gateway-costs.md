# Gateways: what limits a crowd

[Unsigned frames](unsigned-frames.md) were built because signatures were the largest item in every profile. They did not raise the most that 25,000 clients could be served.
This entry follows that limit. The runs on separate machines had 8 cores each and 8 gateways, and each was made once.

| build | 25,000 clients at 60,000 grants a second: p50, p99 in ms | the most for 25,000 clients | the most for 2,000 | what was full |
|---|---|---|---|---|
| every frame signed | 130, 300 | 73,000 | 195,000 | the leader's link, at 250 MB/s |
| unsigned frames, and batches without bundles | 29, 55 to 83 | 77,000 | 210,000 | the replay's thread. The link carried about 100 MB/s. |

## The replay

A frame took 5 µs of the one thread that runs batches, nearly all of it in cache misses. `BenchmarkCarried` shows the same. Its cells are µs of processor time for a grant, on one lane with 500,000 records.
The builds ran side by side on a very busy machine, twice.

| change | 2,000 sessions | 25,000 | 25,000 more with the same keys |
|---|---|---|---|
| none | 8.4, 6.8 | 9.9, 12.2 | 13.9, 15.6 |
| a key's usage by second in a list | 7.8, 6.3 | 11.1, 10.7 | 10.9, 11.3 |
| and one look-up of each session, with its group | 6.0, 6.0 | 8.1, 8.3 | 9.3, 10.3 |

**A restarted crowd was a third slower,** at 50,000 grants a second. A key's usage is kept by the second in which each session was last heard. The first session had a place of its own, and the others shared a map.
So a dead session kept the good place for ten minutes, and its successor paid four look-ups for each frame.

**The check of an unsigned frame was a fifth of the replay.** It had been written as a filter ahead of the admission, to leave that alone. But the admission fetches sessions in groups, and the filter missed the cache for each.
Every session also had its own copy of its gateway's id, which the ledger and the leader both compared. They now share one.

**Lanes went by bytes of operations,** of which a crowd's frame has about 35. So the second thread began only at 1,000 frames, though half of the work is in lanes. Each frame beyond 64 now counts as 256 bytes. This has no figure of its own.

A witness then notes each part in its lease timers, before the next replay can begin. Fetching those together takes 190 ns a part against 610, in `BenchmarkRenewal`.

## The clients

Clients take most of the processor time of all roles: 2.7 cores for each 10,000 grants a second. A fifth of that is system calls, a fifth the certificate's three signatures, and an eighth Go's scheduler.

- **A client woke for timers that no longer mattered.** Its loop never moved an alarm later, which suits a busy client. 500 clients with 25,000 jobs in all woke 80,000 and 88,000 times that way, and now 35,000. A run whose rounds were four times as long had 60,000.
- **Slow rounds made every worker question its gateways,** which costs more than the frame that was slow. With rounds of 200 ms a worker asked 24 times for 25 frames. It now asks only about a round that takes twice as long as its last few.

## A cold start, and a lasting overload

A third run, on older processors, capped 25,000 clients at 80,000. Its p99 at 60,000 was 600 ms, all from the first 3 s.
The likely cause is each session's first MACs, which cost the client five key agreements, and each witness one in the round. A witness even made one for a MAC that had been left blank.
Only that last is mended. Sending MACs only from a session's third to tenth signed frame was tried, and left out because it could not be measured.
It shifted the timing of a test, and so showed an older fault: a leader that delays bundles and hoards certificates is sometimes caught by only one witness, and keeps its place for longer.
That happened with 2 of 24 seeds before unsigned frames, with 4 to 6 since, and with none for direct clients. Offering bundles whole once one had been overtaken left 3. It is a known issue.

With two shards, clients dialled the second at their first calls. Two machines were starved for 7 s, and 5 locks were lost.
The test of overload had only one burst, so a lasting one was simulated. It showed a gateway sending all its bundles again every 300 ms, since its window is longer than that.
A gateway's bundles are now overdue only once none is being certified. With 8 workers in each client, 150 of 649 jobs had lost their locks, and now 0 and 4 of about 1,800 did, in two runs.
With 32 workers a third still do, since every client is then a holder, and its requests pass the window with its renewals. That stays a known issue.

The test first demanded that no lock is lost, and was eased when those 4 were. It demands that again. The queue was made by the clients, which sent about six frames a second while three got through.
Once a carried client's frames have waited 300 ms, it now waits as long as they have before its next, up to the time of a renewal. A frame that asks to write does not wait.
Each cell is one simulated run: the jobs that lost their locks, of all jobs. The later rows were tried on top of the second, and were not kept.

| workers in each client | 6 | 16 | 24 | 32 | 64 |
|---|---|---|---|---|---|
| before | 7 of 1,486 | 408 of 2,009 | 370 of 1,542 | 269 of 1,800 | 279 of 2,102 |
| **fewer frames** | 0 of 1,787 | 0 of 3,656 | 0 of 4,491 | 101 of 5,010 | 1,033 of 4,108 |
| a window that bunched certificates do not widen, as in all rows below | 0 of 1,791 | 0 of 3,618 | 0 of 4,481 | 21 of 4,952 | 1,658 of 5,013 |
| late frames are signed | 0 of 1,531 | 9 of 3,249 | 40 of 4,181 | 221 of 4,495 | 1,259 of 3,802 |
| the window's own queue cannot widen it | 0 of 1,623 | 0 of 3,060 | 18 of 3,597 | 724 of 3,611 | 1,164 of 4,867 |
| a grant waits until 2 s of the lease are left | 0 of 1,791 | 0 of 3,618 | 0 of 4,477 | 48 of 4,953 | 730 of 4,604 |
| 8 reads under way at most, while frames are late | 0 of 1,791 | 0 of 3,560 | 0 of 4,216 | 91 of 4,561 | 676 of 4,413 |

With 64 workers more jobs succeed than before, but a larger share lose their locks. Rounds then take 3 to 4.5 s of a lease of 5, and no row cures that.
A window for renewals and releases did not help either, with or without the fewer frames.

## On one machine

These runs had 2,000 clients, 4 gateways and 500,000 records on a quiet host of 32 cores. Each build ran once, for 3 s and then 4 s, and neither had the changes of the last section.

| build | offered | transfer p50, p99 in ms | µs a grant: all clients, and the busiest coordinator, gateway and witness |
|---|---|---|---|
| every frame signed | 20,000 | 32, 125 | 458, 115, 64, 76 |
| with the changes above | 20,000 | 18, 39 | 432, 87, 54, 85 |
| every frame signed | 80,000 | 107, 827 | 136, 35, 17, 19 |
| with the changes above | 80,000 | 70, 442 | 147, 23, 15, 19 |

The target of 60 ms at 80,000 is still missed by far, and the clients' time for each grant has not fallen. Shorter rounds probably let fewer operations share a frame, but frames were not counted.

## Not done

- Leaving the certificate unchecked when a reply only acknowledges a release would save a tenth of a client's time. But a gateway could then say that a lock is released when it is not.
- A witness parses each bundle twice, as a relay and in its batch, which is 5% of its time. Parsing it late would let a malformed one break the witness's link to the leader.
- A witness checked the signatures of any bundle that was open for 20 ms, which was 5% of its time under overload. Checking only those that the leader had asked for would have let a false one hold batches for longer. It now spares only those that a batch has brought, and that gain was not measured.
- A worker whose gateway and spare both hang still waits 2 s. It cannot tell them from two that are overloaded, and dialling a third then is what once [collapsed a crowd](gateways.md#25000-failure-detectors).
