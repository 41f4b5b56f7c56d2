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

## Measured

`BenchmarkFeed` ran the main job on a machine of 32 cores, which the readers shared with the cluster. Each figure is one run, and each column is in the order of the runs.

| readers | grants a second, flat out | a transfer's p99 at 120,000 a second |
|---|---|---|
| none | 548,000, 633,000, 650,000 | 20, 13, 15 ms |
| 1,000 feeds on one client | 521,000, 598,000 | 58, 44 ms |
| 1,000 feeds on 100 clients | 503,000, 599,000 | 33, 30 ms |

**The target was that they do not slow the main job, and that is missed.** They take 5 to 8% of its peak, where an unpaced build took 7 to 24% in three earlier runs. But they double or treble its p99.
Whether the witnesses or the readers' own process cause that was not separated.

In none of those runs did the readers get through the import of 3 million records before the load ended, so there is no figure for their lag. After 400,000 records, at 20,000 grants a second on four busy cores, it was 0.3 to 0.5 s in the median.
