# Many shards on the same cores

**Problem.** Sixteen shards on one machine carried a seventh of what one did. The work for each grant is the same, so the loss had to be in what does not depend on the grants.

## Why

We counted frames and batches, flat out, with 16 clients, 25,000 workers and even keys. Times are µs of processor time for each grant.

| | requests in a frame | a session's window | frames a second | batches a second | the load | both coordinators | five witnesses |
|---|---|---|---|---|---|---|---|
| 1 shard | 125 | 600 | 1,100 | 130 | 13 | 7 | 19 |
| 16 shards | 7 | 37 | 6,400 | 400 to 900 | 42 | 36 | 144 |

A frame costs a signature, up to six writes and the check of a certificate. A batch costs each witness a sync, several signatures and a message to each peer. Four things made them small:

1. Each of a client's sessions could send four frames in the time that a round spent in queues, though all sixteen waited for the same cores.
2. Long rounds closed the windows. That mends a queue of requests, but this was a queue of frames, and it made them smaller still.
3. Each leader cut batches as if it had the witnesses to itself.
4. A local cluster gave each node more threads for each shard. The servers then had 224 against the load's 16, and spent their share on nearly empty batches.

## Each change alone

These were switches in one build, each a constant or a line, and were not committed. The machine had four to seven busy threads for each core, so its rates say little. Each row is one run.

| | requests in a frame | the load | coordinators | witnesses |
|---|---|---|---|---|
| as before | 7 | 43 | 37 | 149 |
| sessions divide the limits on frames | 19 | 33 | 31 | 142 |
| a window of at least 128 | 12 | 33 | 34 | 151 |
| both | 25 | 28 | 28 | 121 |
| at most two batches in a round | 9 | 40 | 40 | 166 |
| threads as for one shard | 7 | 52 | 37 | 136 |
| both of the client's, and those threads | 23 | 27 | 21 | 67 |

No change does much alone, since whichever side saves time, the other fills it. The leader's pace was then chosen on a quieter machine, again from single runs. All but the first row have both of the client's changes.

| the gap between a shard's batches | threads | thousands of grants a second | the witnesses' µs | a transfer's p50 and p99 at 120,000 |
|---|---|---|---|---|
| 14 ms, with the old client | many | 135 | 132 | 324, 598 |
| 14 ms | many | 159 | 109 | 145, 295 |
| 14 ms | few | 170 | 75 | 106, 207 |
| two rounds | many | 200 | 83 | 108, 229 |
| two rounds | few | 214 | 63 | 88, 180 |
| **one round** | **few** | 215 | 63 | 99, 180 |

Two rounds would double a lone worker's time. That machine's runs of the old build and of one shard were lost, since its host took half the cores.
What landed ("Keep frames and batches full when shards are many") divides eight batches a round among the shards that have the same witnesses. It spares large batches and frames, and hot records.

Three alternating runs of that commit and its parent, on the busy machine, gave these µs for a grant in all processes together:

| 1 shard | 16, before | 16, after |
|---|---|---|
| 52, 48, 40 | 493, 217, 325 | 283, 140, 129 |

On the quiet machine, three more such pairs carried 104, 109 and 103 thousand grants a second before, and 210, 213 and 188 after.

**So a grant costs about half of what it did, and still three times or more what it costs with one shard.** A closed loop of 25,000 workers has only 100 for each of 256 sessions.

With 8 shards and 160 clients a grant fell from 163 and 174 µs to 111 and 117. Six more runs began flat out while the clients were still dialling, and were erratic in both builds.
One of the new build's served almost nothing, and 685 calls failed. We put that down to 6,400 handshakes on a starved machine, but did not look into it.

## On separate machines

Eight shards with their own witnesses then carried 1.89 and 1.91 million of the 2 million in `growth-even.json`, where they had carried 1.5 million at a p99 of 5 s.
The median part's p99 was 364 and 230 ms, **which misses the 150 ms.** Three of the 16 loads lost two cores or more to their hosts, and fell behind.

No server was busy, and a read's two loops took nearly twice as long as its first, even at the p99. That points to one slow shard, whose delay one frame for each wait in a queue nearly doubles.
The first cause above does not hold there, since the shards share no queue. "Send four frames a round to shards that have their own witnesses" followed those runs.

## A shard with hardly any load

That is not mended. At ten grants a second for each, sixteen shards took 4.1 cores in seven nodes and the load, against 2.0 for the same grants in one shard.
Every request has its own batch, which only waiting could save. Between requests the leader speaks every 20 ms and cuts every 50, which a [quick failover](../docs/epochs.md#a-failover) needs.

## Wrong guesses

- That commits across shards were the cost. With nothing but transfers and full frames, four shards cost twice what one does, and transfers are a tenth of the jobs.
- That fewer batches would be enough. See the first table of switches.
