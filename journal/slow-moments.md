# Where the slow moments came from

## The problem

A transfer's p99 at 120,000 grants a second was 15 to 24 ms, where a trial build without checkpoints had 12 to 13. A phase's p50 was either about 9.5 or about 12, and nobody knew why.

## How they were found

A trial build stamped each stage of each batch, and cut the main job into windows of 50 ms. Each window noted which nodes wrote a checkpoint or a supplement, which had collected, and how long the log's writes took.
All runs had a machine of 32 cores that ran nothing else. A **round** is the mean time of a `Release`. Times are in ms.

| a5c94427 | a round at 120,000 | the log's write | p99 | a round in the burst | the write | p99, p99.9 | cores stolen |
|---|---|---|---|---|---|---|---|
| as it was | 8.6 | 0.95 to 2.3, and once 197 | 213 | 13.0 | 1.43 | 61, 3,015 | 0.5 |
| | 6.7 | 0.8 to 2.2 | 24.6 | 10.9 | 1.54 | 45, 1,720 | 0.1 |
| no checkpoints or supplements | 4.5 | 0.71 | 14.0 | 8.7 | 0.88 | 36, 647 | 0.1 |
| | 4.4 | 0.70 | 13.4 | 8.6 | 0.92 | 38, 438 | 0.1 |

So checkpoints were the whole gap at 120,000. But two things did not fit. For the first 4 s of one run, two checkpoints and all the supplements cost a round only 0.3 ms. And the write stayed slow all through the burst, in which nobody wrote any.

## The disk has a credit

A small program synced five logs a thousand times a second, beside other writes.

| beside them | a log's write and sync |
|---|---|
| nothing | 0.36 to 0.44 |
| a new file at 128 MB a second, in steps of 256 KiB or 1 MiB, or with `O_DIRECT` | 0.39 to 0.45 |
| in steps of 64 KiB | 0.50 |
| an old file written over | 0.35 to 0.39 |
| a new file at 600 MB a second, for its first 12 s | 0.48 to 0.62 |
| **after that,** when the disk took only 320 MB a second | **1.8 to 2.1** |
| a file that shrinks by 100 MB a second | 0.40 to 0.46 |

The disk takes about 9 GB of new blocks quickly, and is then slow for many seconds. We take that for its host's limit on dirty pages. Cloud disks sell the same thing as a burst credit.
**So what counts is how many bytes are written, and not how politely.** Six nodes that all wrote a checkpoint at once, within the credit, had a round of 5.2 and a p99 of 16.

The import before the main job spent that credit. Its logs take 2.5 GB, and the records 3.8 GB if each of six nodes saves them once. But a checkpoint was due after half of the last one's size.
So each node wrote several of a shard that was half loaded, 3.6 GB in all, and then owed a whole one and a supplement of all that the last had lacked. Three nodes at a time paid that off in the first phase.

## An import is saved once

| option | why not |
|---|---|
| Wait an import out like a burst | A start would replay it for a minute or more afterwards, and the burst would pass the 768 MiB that may be waited out. |
| Checkpoints half as often | It saves 28 of 260 MB a second under a steady load, and makes the worst start longer. The debt was the import's. |
| One witness writes a checkpoint at once, for peers to copy | It adds 0.8 GB, which is all the slack that there is. |
| A low priority for the disk's queue | The bytes are the same. |

Supplements hold each new record once, so they now save an import alone. No checkpoint is due while a quarter of the records have come within the last minute or so, unless the disk needs one and a half times their room.
After an import of 3 million records that lasts about 75 s. All that used to go by the last checkpoint's size, such as the patience for a leader that copies the shard, now goes by the records' size if that is more.

| | p50, p99 at 120,000 | burst p50, p99, p99.9 | p99 after it | cores stolen |
|---|---|---|---|---|
| saved once, **compares nothing** | 12.8, 30 | 28, 68, 3,736 | 30 | 2.0 |
| a5c94427 | 9.9, 16 | 21, 48, 2,228 | 51 | 0.2 |
| saved once, with slower supplements | 8.6, 13.2 | 17.9, 36, 393 | 30 | 0.1 |
| a5c94427 | 11.8, 23 | 18.7, 52, 1,475 | 13 | 0 |
| saved once, with [the sweep](sweeping-relays.md) | 8.7, 14.2 | 15.6, 33, 217 | 13 | 0 |
| saved once, in a cluster from `up` | 9.1, 14.1 | 16.1, 29, 283 | | 0.1 |
| the floor | 4.8, 6.5 | 6.3, 9.3, 13 | | |

The new rows also have a replay that is a few percent faster, and the third and fifth had batches 1.2 ms apart. After the last, service was back 7.1 s after a kill of all nodes, and the largest had taken 1,459 MiB.
The third still ran out of credit in the middle of its burst. So a supplement now leaves out the hash of a short value, which a start works out again. By arithmetic that saves 0.55 GB.

**What it costs.** For those 75 s, a refill or a backup gets a small checkpoint and replays the import's log. The main job now has no whole checkpoint within its 25 s, while a lasting load has one most of the time.

## The other slow moments

| | how often | its window's p99, beside the others' |
|---|---|---|
| the leader collects | every 2 s, and every second in the burst | 16 to 17 beside 12.5; no different in the burst |
| a witness collects | as often | no different |
| the load collects | once in the burst, for 15 ms | 55 to 60 beside 33 |
| most nodes write a supplement at once | until they have drifted apart | 15 beside 12.2 |
| the first 0.15 s | | its round is 7, and it alone takes the phase's p99 from 12.3 to 13.3 |

Supplements at 24 MiB a second, in place of 64, had a p99 of 12.9 all the time. That is no clear gain, and it leaves a start more to replay, so they stay as they were.

## The round itself

Without checkpoints, these are the stages in ms since the frame was sent, beside the floor's `-trace`.

| | at 120,000 | the floor | in the burst | the floor |
|---|---|---|---|---|
| the batch is cut | 0.84 | 0.46 | 1.33 | 0.43 |
| the leader has replayed it | 1.30 | 0.62 | 2.70 | 0.91 |
| the witness begins its replay | 1.64 | 0.81 | 3.46 | 1.17 |
| it has replayed | 2.01 | 1.02 | 4.78 | 1.66 |
| it has synced | 2.77 | 1.57 | 5.55 | 2.12 |
| the client has the answer | 3.68 | 1.98 | 7.16 | 2.66 |

In the burst a round is nearly six times the gap between batches, which the replay sets. A write to the log waits for the one before it, since the disk is about 80% busy at either rate.

The levers below were drawn at random every 0.22 s in one cluster, with a million records. Each figure is one series, and gives the effect on a round in percent. Its standard error is 1 to 4, and 6 in the burst's first series.

| lever | at 120,000 | in the burst | |
|---|---|---|---|
| **the leader on 3 threads** | +2, −3, −6 | 4 threads: −1 | Kept. An earlier trial had −6 and −7. On 6 threads it was +10. |
| a header leaves before the rest of its turn | −4, +3, −1 | −2, +5, −1 | |
| and a countersignature too | +1, −1 | +5, −5 | |
| batches 1.1, 1.2 and 1.3 ms apart | −3, −6, +1 | 0, −1, 0 | It saves 6% of the processor time, and would slow quick disks and early commits. |
| a timer slack of 1 µs | +2 | −2 | |
| the replay's thread spins for 1 ms | +4 | 0 | |
| it leaves the next turn to another | +8 | +15 | |
| 12 batches in flight | +3 | +15 | |
| batches of at most 32 or 48 KiB | | +2, −1 | |
| fixed cores | | +7 | |
| bound: no core ever halts | +41 | +116 | We had guessed that waking one is the cost. Spinning at the lowest priority seems to slow its neighbour more. |
| bound: no sync | −30 | −27 | |
| bound: no copy of a write | −2 | −6 | |
| bound: no relays | −11, −5 | −24, −15 | [Sweeping them](sweeping-relays.md) won none of it. |
| bound: no signature is checked | −7 | −3 | |

A leader's idle threads look for work at each frame, which counted as being busy, and so earned it more threads. It now starts on 3, and takes more only when they are 87% busy.
The client's window and the change feed were not timed apart. The feed writes nothing without a reader, and no stage was left for the window to explain.
