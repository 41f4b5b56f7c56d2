# A start waits for the standby

## The problem

After every node was killed at the end of a burst, service took 8.1 and 8.7 s, where an earlier build had taken 6.2 to 6.4 on another machine. The target is 7. Meanwhile [saves had begun to rest](stalls.md), and nobody had timed the two builds in turns.

## Where the seconds went

`scripts/start-after-burst ./ll 8` ran on a machine of 32 cores that did nothing else. Times are seconds after the kill, and the host took under 0.05 cores. A first run of 3a1a9645 lost six cores and served half of its burst, so it is left out.

| build | the witnesses have loaded | the third has replayed | the standby leads | service | the standby's file, MB |
|---|---|---|---|---|---|
| 3a1a9645, before the rests | 1.6 to 1.8 | 5.3 | 5.9 | 5.9 | 585 |
| | 1.7 to 1.8 | 5.6 | 6.0 | 6.1 | 610 |
| 7340b564, with them | 1.5 | 5.3 | 6.3, by a copy of the state | 6.4 | 429 |
| | 1.4 to 1.6 | 5.7 | 7.8 | **7.9** | 434 |
| | 1.5 to 1.7 | 5.2 | 7.2 | **7.3** | 448 |

So it was a regression, and all of it the standby's. The witnesses were as quick as before, but the standby had not yet saved the end of the import when the burst began. In the last two rows it replayed for 4.9 and 4.6 s, against 3.5.

Our reading is that its rests were longer than a witness's. A write counts until the core hears of its end, and a standby's core replays a whole reply in one turn. It also steps only every 10 ms. We did not time that apart.

## The options

| option | verdict |
|---|---|
| Time only the disk's part of a write | A save would still take four times as long as the disk needs. |
| Rest only if a write was slower than some rate | That is the threshold which the rests were built to avoid. |
| Copy the state from the witnesses sooner | It took 0.8 s here, but [17 s on a real network](limits-on-separate-machines.md) with 15 million records. |
| **A standby's supplement goes without its rest once it has fallen behind the log** | Built. Checkpoints already did. |

The rests protect the log's syncs, and a standby has no log. A start needs three witnesses of five, but usually has one standby. The price is on a disk that it shares with witnesses and that turns slow: one writer of six can crowd it again. We did not time that.

## What it gains

These ran on another such machine, which took no cores.

| the witnesses have loaded | the third has replayed | the standby leads | service | a transfer's p99 at 120,000, ms | in the burst |
|---|---|---|---|---|---|
| 1.4 to 1.6 | 4.9 | 5.1 | **5.2** | 13.2 | 22.3 |
| 1.4 to 1.6 | 5.2 | 5.3 | **5.4** | 12.4 | 24.1 |
| 1.3 to 1.6 | 5.2 | 5.4 | **5.5** | 14.7 | 24.6 |

The standby now leads 0.1 to 0.2 s after the third witness has replayed, where it took 1.0 to 2.1. The p99s with its rests were 13.3 to 13.6 ms and 24.3 to 27.6, so no cost shows.
The first and last rows also have [shorter collections](an-hour-of-ids.md#what-every-node-marked).

## A kill during its checkpoint

A node writes no supplement while it writes a checkpoint, since a ledger has one snapshot at a time. With 30 million records a checkpoint took two minutes, so a kill near its end left the standby 13 s more to replay, by arithmetic.

| option | verdict |
|---|---|
| Two snapshots at once | Each record would need two marks, and each step two tests. The checkpoint's own supplements would have to reach back to its beginning. |
| A stripe of all records in each supplement, and no checkpoint | The file could never be replaced by a shorter one without writing both. |
| **A standby ends its checkpoint before the log has grown by 256 MiB** | Built. That is three seconds of replay, whatever the shard's size. |

Up to 1 GiB of state, as in the main job, the usual pace already did that. With 30 million records at 120,000 grants a second, it asks for about 280 MB a second of the standby's disk. A slower disk does what it can.
Only `TestAStandbyWritesALargeCheckpointBeforeMuchLogHasPassed` shows this. The start of 28 s on separate machines was not run again.

## Fifteen million records

The machine's disk had no room for 30 million. `scripts/start-after-burst ./ll 8 .records=15000000` ran once, on a2d4363b, and the host took under 0.1 cores.
Five witnesses and the standby had loaded after 2.1 to 3.5 s. Three witnesses had replayed after 16.7, 19.6 and 20.6, and service came at **20.9 s**. So the target of 20 s for twice the records is missed.

The standby led 0.1 s after the third witness, so this start waited for the witnesses. They loaded too quickly for so many records, and replayed four to five times as long as a burst takes.
We infer that most of the import was not yet in their supplements, which always rest and had only 8 s before the burst. A kill long after an import should then be much quicker, but we did not run one.
Letting a witness's supplement go without its rest during an import is the next thing to try.

## What stands in the way

With 3 million records, a start is now 1.5 s of loading and 3.6 s of replay on one thread, at 0.8 µs a grant. That is [about the least for these entries](replay-by-pages.md#the-roofline).
Only supplements during the burst would shorten it, and [those cost the burst](checkpoints-in-a-burst.md). In a profile of the loading, no step has more than a sixth.
