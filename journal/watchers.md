# Watchers

**The problem.** To follow one account, a program read the change feed under its name. A witness decodes and filters every commit again for each reader, and 1,000 such readers cut settlement to a third.

An earlier trial compared the ways out, on three cores:

| watchers | transfers a second | events' p50 |
|---|---|---|
| none | 28,700–31,100 | |
| 1,000 feeds | 9,400–10,700 | 3.4 s, and two thirds never came |
| 25,000 on one feed of all records | 28,400 | 16 ms, at 7 MB a second for each client |

**The choice.** A client gives one witness of each shard a list of names, and polls for its writes. The witness looks each write up once in an index of all lists.

| question | choice | the other way |
|---|---|---|
| State at the witness | It keeps the list, and may drop it at any time. | The feed keeps none. But 25,000 names in every poll are 20 MB a second from one client. |
| What a lost answer, a full list or a new witness costs | One rule for all: the client lists its names again and reads each record. Versions put reads and writes in order. | Cursors would lose no write, and need the feed's pages to be saved. |
| The first value | A `Peek`, once the name is listed. It was a `Get` at first, which waited for any holder. | The witness's own copy may be uncertified, or lag behind the caller's last write. |
| Changing the list while a poll waits | A second link. The list goes by a number, and not by its link. | Ending the poll hangs up, and would cost a handshake for each new name. |
| The message | A topic of `Query`, so no format has changed. | |

A client leaves a witness whose answers show no new batch, since even an idle shard makes some. That finds one which is cut off and does not know it.

**A wrong guess.** I took a name without a record to have version 0. A read gives it 2⁶² or more, so the first test saw no write after that. A watch now gives 0.

**Measured.** `BenchmarkFeed` ran the main job's mix with 100 clients that each watch 250 of its records and one probe. All ran on four cores of a busy machine, once each, so the two columns differ mostly by noise.

| | no watcher | 25,000 names | target |
|---|---|---|---|
| grants a second, flat out | 84,000 | 85,700 | within 10% |
| a transfer's p99 at 40,000 a second | 164 ms | 118 ms | |
| from a probe's call until the last of 100 clients has it, at 40,000 | | p50 32 ms, p99 62 ms | 100 ms |
| the same, flat out | | p50 55 ms, p99 134 ms | |

On a machine of 32 cores, in three runs of the main job:

| | no watcher | 25,000 names | target |
|---|---|---|---|
| grants a second, flat out | 573,000, 597,000, 719,000 | 546,000, 570,000, 636,000 | within 10%: met twice, and **missed** with 11.6% in the quietest run |
| an event's p99 at 120,000 a second | | 35 ms | 100 ms |
| the same, flat out | | 86, 73, 70 ms | |

The watchers' own process shared the machine.

Those runs differ by more than the watchers cost. So `BenchmarkReaders` has them [come and go within one run](many-readers.md#measured). Each cell has three cycles, without them and then with them:

| steal, cores | thousands of grants a second, flat out | a transfer's p99 at 120,000, ms | the latest event at 120,000, and flat out |
|---|---|---|---|
| 0 | 649, 661, 670 → 666, 660, 632 | 14, 12, 15 → 13, 12, 12 | 57 and 69 ms |
| 0, with less rest between the phases | 634, 543, 487 → 598, 385, 506 | 15, 13, 12 → 16, 13, 18 | 47 and 56 ms |
| 0.7, which compares nothing | 581, 504, 563 → 497, 562, 535 | 16, 16, 12 → 15, 23, 13 | 36 and 68 ms |
| 1.8, likewise | 454, 521, 336 → 567, 327, 323 | 30, 23, 26 → 26, 26, 25 | 53 and 71 ms |

The median of the six quiet cycles is 3% of the peak, and five are within 6%. The other lost 29%, where a run with no readers lost 27% in the same phase. While the watchers join, the p99 is 23 to 27 ms.

**Left.**

- [Many `Changes` loops](many-readers.md) are paced, so they lag where watches do not.
- A write is copied to each list that has its name, in the witness's turn. Only the room for lists bounds that, at about 4,000 for one key.
- The agent keeps no watch between calls, so each value costs its caller a read.
