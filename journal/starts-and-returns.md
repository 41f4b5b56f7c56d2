# Starts, returns and each fault at the peak

## The problem

After every node was killed at the end of a burst, service took 8.3 to 8.7 s, of which one was unexplained. The target is 7 s, and 20 with 30 million records.
A witness that had missed the burst needed over 8.5 s to catch up, and the target is 8.

All runs here are from a machine of 32 cores that ran nothing else, with five witnesses, two coordinators and 3 million records. Each figure is one run, with the cores that the host took from it.

## The unexplained second was the standby

In a run of 7.4 s, three witnesses had replayed at 6.2 s and elected the standby at 6.3. It led at 7.3. It replays the same log as they do, from a supplement that may be older.
But it could get only what a witness had already replayed, and it parsed on its own core, which a loading witness does not.

**Changes.** A loading witness [serves its whole log](bugs/standby-waits-for-loading-witnesses.md). Another core parses a long reply while it is replayed, which was a tenth of the core's time in a profile. That serves a returning witness too.

| | witnesses have loaded | the third has replayed | the standby leads | service | cores taken |
|---|---|---|---|---|---|
| before | 1.8 to 2.1 s | 6.2 | 7.3 | 7.4 | 0 |
| before | 1.5 to 2.2 | 6.9 | 9.7 | 9.8 | 2.9, so it compares nothing |
| after | 1.9 to 2.3 | 6.4 | 7.1 | **7.2** | 0.8, which is too many as well |
| after | 2.0 to 2.3 | 7.2 | 7.7 | **7.8** | 0.4 |

Two more runs after the change took 14 and 6.4 s, while the host took 6 and 11 cores and the burst fell short.

**The target of 7 s is missed, and these runs show no gain in the whole.** The wait for the standby fell from 1.1 s to 0.5 and 0.7. The later rows also have a faster ledger, an import that is saved in supplements, and 10 s before the burst in place of 25 and 15.
So they do not isolate any change. What is left is 2 s of loading and 4.3 to 5.2 s of replay, on one thread.

**A wrong guess.** We expected to skip work in a replay of certified log. But each entry's hash goes into the record's next entry, and each part's into the session's next part, so the state needs them all.
Signatures were already left out. The undo keeps the predecessor that a grant shows anyway.

## Loading

One thread checked the whole checkpoint, one read it into new memory, and one gave each record its place and touched it first. Now eight threads check and read, into two sets of buffers. The one thread hands out places from a short list, and the others make the records.

Six processes loaded 30 million records and the supplements of 27 million grants at once, from memory. That is about half of the most that a node would have.

| | checking | in all | processor time | memory |
|---|---|---|---|---|
| before | 2.0 s | 27.3 to 28.6 s | 97 to 99 s | 12.5 GiB |
| after | 0.8 s | **17.4 to 17.7 s** | 55 s | 10.1 GiB |

The later build also has the ledger's other changes. With only this one, a witness of 2 million records started in 450 to 502 ms against 609 to 645, three times each on four busy cores. With 3 million in a whole cluster no gain showed, and we have not found why.

**The target of 20 s is missed,** by arithmetic: the burst's replay adds 5 s. No cluster of 30 million was run. Each process kept only three cores busy, so something still runs on one thread or waits for memory.
There is a worse case too. A standby writes no supplement while it writes a checkpoint, which at that size takes two minutes. A kill near the end of one leaves it 15 s more to replay.

## Again, with lent memory

3a1a9645 took turns with 4c2b65b2, which has [a faster replay](replay-by-pages.md), on another such machine. The job had 8 s before its burst.

| | witnesses have loaded | the third has replayed | the standby leads | service | cores taken |
|---|---|---|---|---|---|
| before | 1.3 to 1.9 s | 6.4 | 6.9 | 7.0 | 1.4, so it compares nothing |
| after | 1.4 to 2.0 | 5.6 | 6.3 | **6.4** | 0.2 |
| before | 1.2 to 1.8 | 5.3 | 5.7 | 5.8 | 0.1 |
| after | 1.3 to 1.7 | 5.6 | 6.1 | **6.2** | 0.4 |
| before | 1.3 to 1.7 | 5.5 | 6.1 | 6.2 | 0.4 |
| after | 1.2 to 1.8 | 5.3 | 6.1 | **6.2** | 0.1 |

**The target of 7 s is met there, but by both builds, and no gain shows.** So the difference from 7.2 and 7.8 s is the machine's, or the host's. We had expected half a second from the replay.
A start stays on one core, where the benchmark gains only 8%, and that is within these runs' spread. What is left is 1.7 s of loading, 3.7 of replay, and 0.4 to 0.8 for the standby and the new epoch.

`BenchmarkStart` loads from a real store. With 6 million records and as many grants in supplements it takes about 1.8 µs of processor time for each record, on a crowded machine.
A fifth is the kernel's, for reading and for new memory. Each chunk then passes through three threads, and no function has a tenth.
Leaving entries in their chunks until the record is made gained about 8% in three noisy pairs, and hashing an import's values together 6%. **Thirty million records were not run again, so 20 s is still not shown.**

## A witness that missed the burst

Under the main job, two witnesses were paused for the burst's 10 s, and a third 8 s after their return. They had caught up after **6.8 s**, and the longest gap afterwards was **118 ms**. The host took 0.1 cores.
Both targets are met in that one run. Most of the gain is the ledger's own. In a profile 83% of a returning witness's core is now the replay, so little else is left to move.

The drill's `witness-needed-after-burst` has costlier jobs. It left a gap of 1,090 ms before these changes, and 1,947 ms after some of them while the host took 7 cores. It was not run again on a quiet machine.
The [known issue](bugs/missed-burst-stops-shard.md) stays, since a witness that is needed sooner must still catch up first.

## The drill at 120,000 grants a second

The drill now gives the p99 of a read in each phase, and when it was normal again. That is the start of the first quarter second from which it stays under 50 ms, or twice that of the drill's quicker quarters.
Only the first row had a quiet host. In the others it took 0.2 to 3.7 cores, and the p99 was often abnormal with no fault at all, so their last column says little. No run had a violation or lost a lock.

| scenario | longest gap | normal after |
|---|---|---|
| `kill-coordinator-in-burst`, at 400,000 | 44 ms | 4.4 s. The burst alone had a p99 of 76 ms, and 87 with the kill |
| the same, while the host took 3.3 cores | 87 ms | 5.5 s |
| `hang-witnesses` | 20 ms | at once |
| `kill-coordinator-degraded` | 32 ms | 2.4 s |
| `hang-coordinator-degraded` | 170 ms | 0.6 s |
| `kill-coordinator-lagging` | 682 ms | 1.7 s |
| `lose-quorum`, from the first witness's return | 998 ms | 1.3 s |
| `restart-all`, from the start | 1,391 ms | 1.5 s |
| `rolling-restart` | 9 to 41 ms | 0 to 3.5 s |
| `slow-witness`, once it is needed | **3,521 ms** | 5.3 s |

The other scenarios were not run at this load.

**The worst is the slow witness, and it is not mended.** It runs a quarter of the time, so it is seconds behind when it is needed, and `status` says that it is no spare.
In a short profile the replay was only a third of its work. It still takes the leader's batches one by one, and looks into relayed writes that seem overdue only to it. Fetching in bulk once it is far behind is the next thing to try.

**Three runs counted failed calls.** Where we could repeat that, all were calls of under 8 ms that their client had refused for want of time. The drill now [tells a hopeless call from a needless refusal](changed-tests-0.6.0.md).
