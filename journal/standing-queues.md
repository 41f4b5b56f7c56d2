# Standing queues: the pace of batches, the general steps, and catching up

## The problem

`standing-queues.json` sends a third of its jobs to 100 records, which then always have waiters. It carried 145,000 grants a second, and a round beside 200 such queues took 7.9 ms in place of 5.3.
The aims were 175,000 and 6 ms. Two witnesses needed 6.8 s to catch up with a missed burst, where the aim was 4.

**Flat out, the rate is the round's.** With 70% readers, a hand-off serves 1.96 jobs on average. So 100 records pass 196 jobs in each, and the workload 728 grants. 145,000 means 5.0 ms for a hand-off, and 175,000 needs 4.2.

## Where the time went

These are traced runs of 2 s on 32 cores, from which the host took 0.9 and 1.8. The second was past its limit, so its jobs also waited for workers. Times are a transfer's two rounds, in ms.
The [hardware's limit](where-the-time-goes.md#the-time-taken-and-the-limit) is 3.3 to 3.8, so the first column is four times that.

| | 200 queues at 208,000: typical | 99 to 99.9% | `standing-queues` at 120,000: typical |
|---|---|---|---|
| in all | 14.7 | over 23 | 15.1 |
| a lock | 0.02 | 13 | 2.0 |
| its frame and its batch | 3.45 | 4.6 | 3.5 |
| messages | 3.9 | 5.2 | 3.6 |
| checks and echoes | 1.1 | 1.7 | 1.2 |
| replays, and the header | 1.5 | 2.6 | 0.85 |
| the write before | 1.4 | 2.3 | 1.2 |
| the sync | 2.2 | 2.5 | 2.1 |
| the client's checks and wake | 0.8 | 1.3 | 0.6 |

With 200 queues, half of the witnesses had signed 3.7 ms after the cut, and the last after 5.7. Each was last for 18 to 25% of the batches, so none was slower.
Of 32 cores, 16 computed, 6 were in the kernel, and 5 threads waited for a processor. A witness's disk was busy for 70% of the time. A third of the slowest transfers had queued for a lock.
So replays are a tenth of a transfer, and most of the rest is batches that wait for each other.

## The pace

Any frame that freed an awaited record hurried its batch, to a sixteenth of a round. A trial build changed its rule every 0.3 s. Each figure is the median of six or seven turns, in two runs from which the host took 0.2 to 0.7 cores.

| the next batch is cut | flat out, thousands | the round with 200 queues, at about 220,000 |
|---|---|---|
| in a hurry, as it was | 123, 133 | 7.6, 7.2 |
| without a hurry if the last was urgent too | 130, 132 | 7.2, 6.8 |
| and clients send awaited releases at once | 135, 140 | 6.9, 6.9 |
| or their awaited commits wait for company | 129, 136 | 6.7, 6.5 |
| never in a hurry | 120, 135 | 7.0, 6.8 |
| after 0.7 ms | 122, 132 | 7.2, 7.0 |
| after 1.5 ms | 124, 138 | 7.1, 6.8 |
| once 12 frames have come from 16 clients, after 0.6 to 1.5 ms | 128, 134 | 7.2, 7.0 |
| once 14 have, after 0.7 to 1.5 ms, and commits wait for company | 138, 141 | 6.9, 6.7 |
| **once 15 have, after 0.9 to 1.8 ms** | **137, 145** | **7.1, 6.5** |

Each delivery brings a wave of frames, about one from each client. A batch that is cut just behind a wave has all of its releases, and none has waited. A fixed gap falls anywhere in it.
The rule is in `coordinator/queues.go`. It is in force only while six queues move in the batches in flight, so one hot record still hurries.

It leaves three cases as they were, since nothing showed a gain there.

- **Quick witnesses.** In the simulator, whose syncs take 0.25 ms and whose computing is free, 60 records changed hands 330 times a second in place of 368. With slower witnesses the simulator still loses 8%, which real machines did not show.
- **Rounds of over 19 ms,** in which a hurried batch is no sooner than the witnesses' pace.
- **Fewer than eight clients.** `TestAnOverloadOfLocksKeepsItsGoodput` has four on thin links, and fell to 78 and 82% of the peak with two versions of the rule, where it needs 85. Over eight seeds it had 82 to 102% with the rule and 85 to 98 without, and a mean of 93 either way.
  So that was probably chance, and that test has little margin. But so few frames are no wave, and we had timed none on real machines.

Our first count of the clients went by the last batch's parts. Hurried batches have few, so a leader that had begun to hurry never stopped. `TestManyQueuesHurryNoBatch` caught that.
A second trial, of longer waits and of counting each client once, lost ten cores to its host and compared nothing.

## The general steps

Builds replayed recorded logs at the same time on one core, and checked every root. Each figure is the processor time as a share of the start's, and repeats to about 0.02.

| up to the commit | a shard of four, with the main job's mix | `standing-queues` | the main job's burst |
|---|---|---|---|
| the start, in µs a grant | 2.1 to 2.4 | 2.7 to 3.1 | 1.4 |
| "Take express steps for pins and decisions on free records" | 0.97 | | |
| "Allocate less for transfers across shards and for contested grants" | 0.93 | 0.99 | |
| "Fetch the places that waiters' steps will meet" | 0.93 | 0.97 | 1.00 |
| "Fetch firm requests' places only where most requests wait" | | 0.98 | 0.99 |

**So the general steps did not become cheap.** We had expected their checks of the limits to be most of their cost, and those were 3 to 5% of a replay. The rest is spread thin.

| what is left | share of its replay |
|---|---|
| Hashes of a hand-off, one after another: the value, the content, the commit, and each reader's grant | 10%. [Letting them wait](replay-in-a-burst.md#not-built) could spare 6 of that, which is 0.03 ms of a round. |
| A batch's own cost, with 100 grants in it | about 30% |
| Across shards, the feed's digests, its open transfers and its pages | 8% |

The memory that is [lent to parts](replay-by-pages.md#lent-memory) runs out when batches have a thousand grants. Each buffer grows to the longest part that it ever had, so 28 MiB held parts of 3.4, and the other parts were copied.
Letting go of spare buffers to make room gained 2% at most. Dropping those that are mostly empty lost 4%, since they grew again. Neither was kept.

## Catching up

`scripts/catch-up-after-burst` pauses two witnesses for the burst. In a profile of the first 4 s after their return, one replayed for only 2.6 s, and spent 2.3 s on reading its links.
**It read the burst twice.** Each client had relayed every write to it, and those waited in the links. The witness decoded them, and its rule for held writes listed them, only to strike each off again.

A client now asks a witness for a sign of life after each MiB. If none comes for 300 ms and the link has a backlog, its frames stay in the session. Those that are still unanswered go as soon as the link has room or the witness answers.
In the link they would have come no sooner. Overdue frames go to every witness, as before.

On a machine whose host took over ten cores, the witness began to fetch after 3.0 s before this change, and after 0.7 and 0.9 s with it. Its core then replayed for 93% of the time.
Four times the room for batches that wait for the disk changed nothing.

Our script's first figure, 3.6 s, was wrong: a node's count of batches starts from the first time that it is read.

## What stands in the way

**No aim is shown to be met.** The finished build has not been timed on a quiet machine, so the table of where the time goes was not made again. These figures are the trial's, whose rule was the same but always in force.

| | before | with the rule | aim |
|---|---|---|---|
| `standing-queues` flat out, thousands | 123, 133 | 137, 145 | 175 |
| the round with 200 queues, ms | 7.6, 7.2 | 7.1, 6.5 | 6 |

That machine was a tenth slower than the one that had carried 145,000. So the rule gains a tenth, where a fifth was needed. In the trace, 4.5 ms passed between a cut and its deliveries, and a hand-off must fit into 4.2 with its frame.
What is left is the round of any call: its hops, its sync and its checks.

Catching up is now bound by one thread's replay. The backlog is 4.5 million grants, so 4 s need 0.9 µs for each, where the recorded burst takes 1.2 to 1.4 on our machine. The [known issue](bugs/missed-burst-stops-shard.md) stays.

## The landed build

Three runs in turns with the build before this work, on 32 cores. Brackets have the cores that the host took, and over 0.5 a figure compares nothing.

| | before | after | target |
|---|---|---|---|
| `standing-queues.json` flat out for 3 s, thousands | 129 [0.2], 144 [0], 85 [3.5] | 133 [0.2], 118 [0.8], 119 [0.9] | 175 |
| two witnesses catch up with a missed burst, s | 7.6 [0.1], 7.3 [1.4], 7.1 [3.1] | 6.4 [0], 7.0 [6.6], 7.0 [3.1] | 4 |

So no gain is shown flat out, and catching up was a sixth shorter in the one quiet pair. The round with 200 queues needs the trial build's generator, and was not timed again.
[standing-queues-trials.patch](standing-queues-trials.patch) has the trials' switches.
