# Many readers of the change feed

**The problem.** A witness decoded and filtered every commit again for each reader, and answered each a hundred times a second. A thousand narrow feeds cut settlement to a third, and two thirds of their commits never came.
`Watch` gave single records another way, but nothing kept a program from starting a thousand loops.

| option | |
|---|---|
| One feed of all records for each client, shared by its loops | In a trial it cured one process, with events in 15 ms. But it sends 7 MB a second to every client, so 100 clients cost more than their 1,000 narrow feeds. And a transfer that waits for a dead shard would hold up every loop. |
| A list of prefixes at the witness, as for `Watch` | The feed would no longer be free of state, and a client would still need a merge for each cursor. |
| **Pace the readers, and make an answer cheap** | Built. It needs no new message, and holds however the readers are spread. |

**Pacing.** After each answer a witness rests for a millisecond, and for 1 ns a byte that it has read, 8 ns a byte decoded and 2 ns a byte sent. A reader who waits gets more batches at once. A few readers never wait, since 200 ms of rest can be taken beforehand.

**The sieve.** Each recent batch is read once, into its sorted names and what a reader of none of them would get. Most batches then cost a narrow reader one search and a copy of 28 bytes.

**A wrong guess.** I took those two for enough. But an answer had at most one page, and the main job fills seven a second. So 200 readers of one witness, with five turns a second each, would have fallen behind for good.
An answer now goes on through up to 8 pages while it is short. The pages that were last read from the disk are kept, since readers fall behind together.

**A second one.** The first paced build gained nothing that a run could show, and its readers never caught up after an import. A crowd that was behind had spread over more pages than the sieve held, so each reader decoded them again.
The sieve now goes by batch, with names packed tightly, and all answers go about equally far. So the crowd stays together, and its first reader sifts for all.

## Beside an import

`BenchmarkFeed` starts the readers before the import of 3 million records, and they had not got through it when the load ended. The machine had 32 cores, which they shared with the cluster. Each column is in the order of the runs.

| readers | grants a second, flat out | a transfer's p99 at 120,000 a second |
|---|---|---|
| none | 548,000, 633,000, 650,000 | 20, 13, 15 ms |
| 1,000 feeds on one client | 521,000, 598,000 | 58, 44 ms |
| 1,000 feeds on 100 clients | 503,000, 599,000 | 33, 30 ms |

So a crowd that is catching up takes 5 to 8% of the peak, where an unpaced build took 7 to 24%. It doubles or trebles the p99.

## Starting at the head

`BenchmarkReaders` has the crowd come and go six times in one run, since runs differ by more than it costs. I expected feeds at the head to cost less than those above. They cost far more: from 1.5 s after they began, the p99 was 39 to 141 ms in place of 12 to 19, and the peak was about halved.

**They were still starting.** A feed without a cursor asks four times for the newest cluster file and the end of the log, and once for the witnesses' clocks. Each question goes to every witness, and hangs up on the slowest. By the code that is about 25 handshakes for each feed.
On two crowded cores, none of 1,000 feeds had started after 20 s, and handshakes were the largest part of the readers' profile.

**Now a client's readers ask together.** One question is under way at a time, and all who come meanwhile share the next. So no answer is older than its call, and no timer is needed. A reader that starts alone finds its present as before, and so does one whose shared search is not over within its second.
On those two cores, one client's 1,000 feeds then started in 8 s. Those of 100 clients still did not, since only ten share each question.

Keeping the link to the slowest witness would save most of the remaining handshakes. It was not tried.

## Measured

These are the main job on 32 cores. Each cell has one run's three cycles, without the readers and then with them. A phase lasts 2 s, or 1.5 s flat out. The readers get 2.5 s to join, where the trial above gave them 1.5, so the two do not show the change's gain alone.

| 1,000 feeds | a transfer's p99 at 120,000, ms | while they join | thousands of grants a second, flat out | steal, cores |
|---|---|---|---|---|
| on one client | 16, 15, 12 → 18, 15, 15 | 37, 31, 25 | 634, 684, 671 → 624, 622, 404 | 0.1 |
| on 100 clients | 15, 12, 13 → 14, 13, 26 | 73, 59, 65 | 492, 470, 492 → 474, 450, 643 | 0 |
| the same, which compares nothing | 29, 23, 40 → 23, 25, 40 | 84, 73, 148 | 341, 485, 568 → 441, 466, 550 | 1.2 |
| no readers at all, in the earlier trial | 16, 14, 13 → 13, 14, 13 | | 653, 548, 412 → 624, 401, 441 | 0.2 |

**In the median of the quiet cycles, the feeds cost 4% of the peak and 1 ms of the p99.** One cycle lost 40% and another gained 31%. I put those down to the nodes' own saves, since a cycle with no readers lost 27%, but did not check that.
After the first cycle the witnesses save their changes in both phases, so what one reader costs is not in these figures.

A commit reaches its feed after 0.21 s at 120,000 a second, and at most 0.25. Flat out, that is 0.3 to 0.5 s, and at most 0.7.

**What is left.** A crowd that starts or catches up raises the p99 to between two and five times its usual value while it does so.
