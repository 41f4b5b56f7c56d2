# Checkpoints that cost a burst nothing

## The problem

A trial build with a faster replay and one sync carried the burst with a p99.9 of 43 to 54 ms, but only with checkpoints off. With them it was 400 to 5,000 ms.
The hottest accounts keep up only while a round takes under 6 ms, so a millisecond more puts them seconds behind.

## What they cost, and why

That trial build ran 3 million records with Zipf 0.4, so that no variant left accounts behind for the next. Five variants took turns in one cluster, in random order, for 3.5 s at 400,000 grants a second each.
Five witnesses and two coordinators shared 32 cores and one disk. Each figure is one turn. The host took 1 to 2 cores from three clusters, and 8 from a fourth, whose last three turns fell seconds behind and are left out.

| checkpoints | a transfer's p50, ms | the log's mean write, ms | MB a second, all nodes | one turn of encoding |
|---|---|---|---|---|
| none | 13.8, 15.1, 20.0, 12.7 | 0.89, 1.02, 1.49, 0.78 | | |
| encoded, and thrown away | 37.9, 14.5, 14.1 | 2.09, 1.08, 1.00 | 440 to 495 | 0.2 to 0.4 ms |
| junk written, and nothing encoded | 16.6, 27.6, 16.9 | 1.14, 2.23, 1.44 | 260 to 300 | |
| at a fixed 128 MiB a second | 19.5, 17.2, 20.5 | 1.35, 1.27, 1.41 | 220 to 240 | 0.2 ms |
| as in 0.5.0, at 14 times the log | 22.0, 30.5, 25.3, 28.2 | 1.45, 2.00, 2.03, 2.16 | 250 to 260 | 1.5 ms |

- **Most of it is the disk.** Checkpoints double the time of the log's write, and so a transfer's. Junk alone costs about as much as a checkpoint at the same rate.
- **Encoding and copies on write are small.** Twice as many bytes, thrown away, cost about 1 ms in two turns of three. They took a tenth of one node's core. So another thread for them has little to gain, and was not built.
- **Pacing by the log gained no pace.** The disk took the same 250 MB a second either way. The rule only made each step as large as it may be, 3 MiB, which holds a witness's core for 1.5 ms and its disk for longer.
- The standby writes as much as the one witness whose turn it is. We had left it out of the arithmetic.

The collector was not timed apart. Chunks are reused, so the variant that throws them away includes all that it costs.

## Giving way

So a burst needs the disk to itself. A node now writes no checkpoint while its log has lately grown over twice as fast as usual, and by over 16 MiB a second. One that is under way waits, and is given up once 32 MiB of changed records have queued for it.

- The signal is the log's bytes and not the replay's share of a core, because the disk is what they compete for. The simulator can test it too.
- "Twice the usual" alone would take a node's first half minute for a burst. A fixed rate alone would never spare a load with many writes, which passes it all day.
- A lasting peak becomes the usual load within a minute. Checkpoints resume before that once a start would replay 768 MiB, or the log is as large as the records were when the burst began.

We first bounded the wait by the size of the last checkpoint. But an import leaves checkpoints of half the shard, so on a new cluster the wait would have ended in the middle of the first burst.
The records' present size would instead have spared the import itself, and left all its log for the first work after it to pay off. Both are by arithmetic, and each now has a test.

That alone is the first design, in the commit "Write no checkpoint during a burst". It makes a start longer: the burst's 4 million grants come on top of the 2 to 3 million since the third newest checkpoint began.
With ten times the records each turn takes ten times as long, and a start would replay half a minute of work.

An import was later given [a rule of its own](slow-moments.md#an-import-is-saved-once).

## Supplements

The second design adds **supplements**: after each 32 MiB of log, every witness and the standby appends what has changed to its checkpoint's file. They too wait out a burst, so a start replays the burst and under 5 s more, whatever the shard's size.
Checkpoints are then only for dropping the log and for peers, and are written half as often and half as fast.

- A supplement repeats the head and the sessions, and has the new ids and the changed records. Most of those were only read, so it has just their last entry, without the content's hash.
  After S2, which runs beside the core, the main job's supplements take 56 bytes a grant. Its log takes 75.
- The table has one byte for each record, which each step sets. A list of changed records would grow for ever on a leader, which saves nothing. Stamps in the records would have each supplement read them all.
- **Nothing depends on a supplement.** The log does not name it, stays from the checkpoint on, and no peer, backup or archive ever sees one. So no message, rule or stored format of anybody else has changed, and a bad one is simply dropped.
  They are in the checkpoint's own file so that they go with it, and so that its blocks are used again.
- Each has a random tag in all its records, and names the tag before it. Otherwise the whole records of an abandoned attempt could line up with those of the next.
- A freed record needs an item. It may have had a value in the checkpoint, and been deleted and freed before the next supplement.
- Small states get none. We first wrote one after every 16 MiB whatever the size, which only added writes where a checkpoint costs as little.

| not built | why |
|---|---|
| supplements that go on through a burst | Six nodes would write about 150 MB a second, by arithmetic. The table above shows what 230 cost. |
| no whole checkpoints, with a stripe of all records in each supplement | It needs no turns among witnesses. But peers, backups and archives would have to read layers, twice the state's size. |
| merging supplements into a checkpoint from the files | It would spare the ledger, which is not where the cost is, and read the disk as well. |
| encoding on another thread | See above. |

**What they cost.** A start loads up to a minute of them. The newest checkpoint of five witnesses is about twice as old as before, so a refill or a backup replays more log. A file grows to 1.5 times its checkpoint.
While a node writes a checkpoint it writes no supplement, so one witness and at times the standby have up to 13 s more to replay.

## Loading on several threads

Supplements made loading a third of a start, where [it had been a tenth](start-after-a-kill.md). So the loader takes 32 chunks at a time. Threads parse them, look the names up and change the records that exist. One thread hands out room for the new ones, and all then fill and index those.

`BenchmarkLoadSupplemented` loads 3 million records and the supplements of 7.5 million grants from memory. It took 3.1 s before and 1.65 s after, on four cores of a busy machine. That pair also differs by the value beside its record, which landed between them.
Taking 96 chunks at a time gained nothing: 2.0 to 2.3 s from files on three cores, against 2.2 to 3.1. No step has a quarter of the profile.

## The runs

`scripts/start-after-burst` ran the main job on 32 cores, killed every node as the burst ended, and started them again. All variants have the express steps and one sync. Each row is one run, and times are seconds after the kill.

| checkpoints | seconds before the burst | witnesses and standby have loaded | witnesses have replayed | service | largest node, MiB | cores that the host took |
|---|---|---|---|---|---|---|
| with 0.5.0's pace | 10 | 3.0 to 5.3 | 7.4 to 10.6 | 11.2 | 1,456 | 9, so it compares nothing |
| giving way alone | 25 | 1.4 to 1.8 | 7.3, 8.1, 9.0 | 9.7 | 1,456 | 0.2 |
| **and supplements** | 25 | 1.7 to 2.2 | 6.9, 7.1, 7.2, 7.3, 8.2 | **8.3** | 1,485 | 0.2 |
| the same | 10 | 1.5 to 2.0 | 7.1, 7.2, 8.0, 8.5 | 8.7 | 1,487 | 1.3 |

**The target of 7 s is missed.** Supplements gain 1.4 s in one pair, and the leader no longer copies the shard. They stay for that, and because only they keep the replay from growing with the shard.
The burst's replay takes 5 s, where we had counted on 4.3. Service then came a second after the third ledger. We have not found whether it waited for the standby or for another witness.

**What the burst gains was not measured directly.** Giving way alone had a p99 of 41 ms and a p99.9 of 811, so accounts still fall behind. The script ended the other three runs before they had reported, which is mended.
No run of this build has checkpoints off, so the first table is the only evidence of the gain.

**Thirty million records were not run as a cluster.** One node alone loaded them, with the supplements of 78 million grants, which is the most that it would have. That took 25 to 33 s on four cores that others kept busy, and 58 to 74 s of processor time.
So 20 s will need more than four free cores for each node, or fewer supplements between checkpoints. Three million records with their share took 1.8 s there.

**Witnesses that missed the burst are still late.** Two were paused for its 10 s, and a third 8 s after their return. They caught up after about 8.5 s and over 9, and the longest transfer took 773 ms, against a target of 250.
That is one run, with half a core stolen. They needed 7 s for the burst's 4 million grants, where a start needs 5, so fetching, parsing and saving add about 0.5 µs a grant. The known issue stays.

## A coordinator that follows a loading witness

`TestAfterAPowerLossACoordinatorCatchesUpWhileTheWitnessesLoad` failed with 11 of 40 seeds in 0.5.0, and a change of timing made its own seed one of them. There were two causes.
Replies shrank to their least size whenever they passed the end that gossip had last named, though a loading witness had moved on. And a witness passes over a request while it reads for the same peer, so a survey for the newest checkpoint could swallow the first request for the log, for 250 ms.
With both mended 3 of 40 seeds still fail. In two, a request that the standby had sent before the power cut reaches the restarted witness, which then passes over its first new one. That costs one time-out, 200 ms.
Asking again after any answer that does not match would mend it, and was not tried. In the third the standby is one batch short of the test's half.
