# A leader that lacks the shard

## Problem

Only two coordinators follow a shard. When both lost power, the shard stood for 55 s and 250,000 calls failed
([scaling-out.md](scaling-out.md), 3.75 million records). The spare copied a checkpoint at the disk's pace, had the log after it to replay,
and lost its epoch after 10 s to another spare, which started over.

## Options

| option | for | against |
|---|---|---|
| Three followers | No gap when two fail. | About 2 GiB and up to half a core for each shard, and three can fail too. Not built. |
| Borrow one witness's state from memory (db974db) | No disk, and no log after it. The witness is idle while the shard waits. | One link carries it all. |
| **Borrow a share from each witness (cf90618)** | The links add up. | The shares must be of one batch, and the slowest lender sets the pace. |
| A smaller encoding | It would help checkpoints too. | Of a record's 300 bytes, 160 are the value and the previous entry's hash. Not built. |

db974db also lets the leader keep its epoch unless another is ready. A record's share follows from the CRC of its name, since its place in the table
differs between witnesses. Each chunk names its batch. If a share fails or names another batch, the leader asks one witness at a time for the whole.
So a witness lends once for a share and once for the whole in an epoch, and only to the leader that the epoch waits for.

**Heads are hashed on first use (68c8b31).** Loading 3 million records took 1.57, 2.13 and 2.08 s before, and 1.54, 1.25 and 1.36 s after
(`BenchmarkLoad`, in turn, on 8 cores of a shared machine). Only a step reads a head, and `edit` comes before each step and hashes a missing one.
Eleven of the ledger's tests fail if a loaded record is not marked as lacking it.

## On separate machines

Five witnesses with 4 cores, and three coordinators and four client machines with 8: virtual AMD EPYC machines, whose traffic passes through tunnels.
Each run began with empty disks and used `bench --part`. These are all the runs. None had a violation, and the books balanced in each.
The runs of cf90618 used its code from just before a rebase, which added one small fix to `replica/fetch.go`.

**One witness's machine became slower** after the runs of 68c8b31, and stayed so. In all it used about 1.5 times the others' CPU time.

### Leader and standby lose power

Two shards of 3.75 million records, 62,500 workers, even keys and 150,000 grants a second. The standby lost power 0.3 to 0.4 s before the leader.
The gap is the time for which the shard drew no ticket, by the witnesses' status every 50 ms.

| commit | lenders | gap | failed calls, all `ErrLost` |
|---|---|---|---|
| 68c8b31 | 1 | 15.8 s | 374 |
| | 1 | 15.7 s | 356 |
| cf90618 | 3 | 6.2 s | 403 |
| | 4 | 4.9 s | 369 |
| | 3 | 6.2 s | 325 |

The 55 s were at eight shards and on other machines, with the same records and load for each shard. That commit was not run again for this case.

- **We had expected loading to set the pace, and it was the link.** With one lender both ends were mostly idle, and 77 MB a second flowed, for about 1.15 GB.
  Plain TCP between the same two machines gave 76, however many connections it used. From three witnesses at once it gave 219. Hence the shares.
- With three lenders the gap is 0.6 s to notice, and 5.5 s to copy. No run had five. A witness does not lend while it writes a checkpoint or lacks
  the last batches, and the logs do not say which it was.
- **The drill's target of 3.5 s is missed at this size,** so holders with the default lease lost their locks. More links would gain little: with three, the
  leader already used 1.2 cores, and it loads on one. Over half of that was in the two functions that first write a record's memory.
- The other shard kept its leader, but within a second every worker was waiting on the stopped one.

### Two witnesses and then the leader lose power

One shard of 3 million records, 25,000 workers, Zipf 0.6, flat out. The leader followed the witnesses by 10 s. Rates are grants a second.

| commit | a slow witness is left | rate before | gap at the witnesses' loss | at the leader's | rate after | failed calls, all `ErrLost` |
|---|---|---|---|---|---|---|
| 68c8b31 | no | 611,000 | 0.01 s | 0.65 s | 438,000 | 0 |
| | no | 602,000 | 0.02 s | 0.65 s | 439,000 | 0 |
| cf90618 | yes | 552,000 | 7.2 s | 0.65 s | 267,000 | 4,476 |
| | yes | 581,000 | 1.3 s, then 7.7 s | 0.65 s | 249,000 | 4,343 |
| 775dfa5 | yes | 586,000 | 17.2 s, through both | | | 4,537 |
| | yes | 546,000 | 14.8 s, through both | | | 4,622 |

The leader's loss had cost 1.8 and 2.0 s at 775dfa5, because the standby fell behind. On these machines that commit's standby also reported
that it was catching up, for 11 and 12 s. In the four newer runs it did so only once, while the records were being loaded.

**A slow witness is not fixed.** Flat out, the shard runs at the pace of its three fastest witnesses. The slow one was up to 4,500 and 5,400 batches behind, and
had to replay them once it was needed. Pacing the leader by the slowest would let any one witness slow the shard, so it was not tried.
Until that witness has caught up the shard does not have two to spare.

### A witness is away for 4 s

One shard at 115,000 grants a second. Three witnesses were killed in turn, and each started again 4 s later. Times are from that start until it was
within 50 batches. It had been 8 s on other machines ([catching-up.md](catching-up.md)).

| commit | records | seconds | of which loading its own disk | the slow machine |
|---|---|---|---|---|
| 775dfa5 | 100,000 | 2.2, 2.5 | 0.5, 0.4 | 12.0 |
| cf90618 | 100,000 | 1.4, 1.7 | 0.4, 0.8 | 8.3, with a refill |
| 68c8b31 | 3 million | 7.9, 7.8, 13.6 | 5.9, 5.6, 10.8 | not yet slow |

So most of the fall from 8 s is the machines'. After loading, the newer code needs about 1 s where the older needs about 2. With 3 million records a witness
spends most of the time on its own checkpoint and log, and then makes up for 10 to 15 s in 2 to 3. No call failed. The longest gap was 107 ms, in the run with
the refill, and 27 ms in the others.

## What failed

- A leader that took a loan from every witness and then stopped left its successor none (fixed in fc32b74).
- The first version of the shares also asked a witness that had sealed the epoch for another leader. It refused, and the leader fell back on one link.
  The simulator's loan tests showed that. The leader now asks only those that name it, and waits up to 100 ms for those that are about to.
