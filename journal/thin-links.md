# Slower service on a thin link, and no lost epoch

## The problem

[Names on full links](names.md) and [two queues](bulk-queue.md) had only moved the load at which honest leaders lost one epoch after another.
And on separate machines the leader's link was what limited the burst, at 640 bytes a grant.

A leader can feign any slowness, so more patience for a slow one is as much for a cheat. The cure had to be fewer bytes, and a queue that stands where nobody is blamed for it.

## The result

Two coordinators were behind one shaped link with a queue of 50 ms. Eight clients held a lock each, and shared 200 reads a second and the writes, with deadlines of 10 s.
Each cell is one run of 8 or 10 s on a busy machine: writes saved, and epochs lost. The new runs also left no record, and lost no lock.

| witnesses, Mbit/s | writes a second | before | after |
|---|---|---|---|
| 3, 10 | 200 of 2 KB | 1,098, 10 | 2,000, 0 |
| 3, 4 | 400 of 2 KB | 3, 20 | 1,246, 0 |
| 5, 10 | 100 of 30 KB | 12, 9 | 280, 0 |
| 5, 10 | 40 of 64 KB | 15, 15 | 156, 0 |
| 3, 10 | 10 of 256 KB | 2, 24 | 39, 0 |
| 5, 30 | 10 of 1 MB | 3, 11 | 29, 0 |
| 5, 4 | one of 1 MB in all | 0, 26 | 1, 0 |

A write of 1 MB every 2 s at 4 Mbit/s still cost 2 epochs, in two runs of two. Every client may have one write under way, and those then need over 10 s together.

## Batches name what was relayed

A client tells the leader to which witnesses it is relaying a frame, and their copies of the batch have only its fingerprint. That covers the signature too.
With the digest alone, a key could relay another signature, and have the witnesses refuse an honest batch.

We had rejected guessing, because any key could then cost every round a long trip. The way out is that the round waits only for f+1 witnesses.
If the trip is over 3 ms and the link has room, those get every frame, and the leader guesses only for the others. Countersignatures say how long the witness had the batch, which gives the trip.
Going by the whole round would have ended the saving in a long burst, just where it is needed.

A witness that lacks a frame asks for that frame alone, and takes the leader's copy or the relay, whichever comes first. The client's word then does not count for 64 batches.
Gateways' bundles had just got a mechanism of their own for the same purpose, with two timers. This one replaced it, and kept its wait of 5 ms for a late bundle.

By itself, this took the leader from 877 bytes a grant to 715 at 120,000 grants a second, and from 663 to 515 at 380,000, on one quiet host with a million records.
In those two pairs of short runs the burst's p99 rose from 39 and 45 ms to 54 and 56. Two later pairs, with other changes too, gave 67 and 44 before and 45 and 59 after, so no cost is shown or ruled out.
In the simulator it raised the writes saved on links of 100 KB a second from 766 of 2,000 to 1,987.

After a wrong guess the leader sent whole frames for 64 batches, even on a link that was already full. There the copies slowed the batches, so those 64 lasted for seconds.
At 50 kB a second, 3 of 32 seeds saved under 500 of 2,000 writes. The test's one seed hid that, until an unrelated timer changed its schedule. A full link now keeps guessing, and the worst of the 32 saves 976.

## Credit for long values

That did nothing for a line that the clients' own copies overfill. Each row adds to the one before, and is one simulated run in which 400 KB a second are offered to a shared line of 300.

| change | epochs lost | writes saved of 2,000 | records |
|---|---|---|---|
| names in batches | the first never ends | 49 | 5 |
| a client's credit for values of 512 bytes or more | likewise | 46 | 10 |
| offers are repeated by name, and go by name once they are late | 4 | 98 | 14 |
| overdue long frames are left to the offers, and a held batch is countersigned once however often it is repeated | 0 | 790 | 0 |

Each of the three copies was enough to keep the storm going, so no step showed a gain until the last. An earlier trial of a byte limit in clients had been given up for that reason.

Credit that returned only with certificates would let a leader keep writes in their client by answering late, while others' reads pass them. So a client that waits asks the witnesses to say when their logs have its frames.
That message was dropped by mistake at first, and only the test of the cheat noticed. Its absence had even looked a little better, since credit that returns late keeps the queue shorter.

A review found a way round that. A frame with only a commit held no batch, so a leader could sit on it and answer others' reads, while the next write waited for its credit.
Frames whose confirmation a client has asked for now hold batches too. `TestHoldingALongCommitLetsNoReadPassTheNextWrite` passed before there was credit, and failed with it until then.

| also weighed | why not |
|---|---|
| Name every offer | A leader is replaced at once only if its log shows that it had the whole frame. Small offers therefore stay whole on links with room, where few are sent anyway. |
| Credit for all values | Transfers would wait for it whenever other clients made rounds long, and they hold the hottest records. |
| A queue of 150 ms in place of 55 | It saved about as many writes on the shared line, and 789 against 1,326 on links of 50 KB a second. It was also one more timer. |

## Large frames

The leader's own pieces, with their three timers, are gone. A large frame is one message in the bulk queue, and each link has one at a time, which is all that a thin or lost witness can hold up.
A witness that holds batches for such a frame names it to its peers, so it crosses the leader's link once from the witnesses, and no longer three times.

`Chunk`, `SignedChunk` and `Portion` stay. They already take the bulk queue, and page through things that can be larger than a message or than the receiver's memory. No link's queue can do that.

One copy can still take longer than the leader's 2 s. Witnesses now tell each other while a copy is leaving for the leader, and that time does not count, up to 8 s. A cheat that reads slowly gets it too.
It gains a longer stall of all its replies, and nothing else: the record of an overtaken write comes when it did. Frames from 16 KiB get 750 ms in the same way, without which half of the real runs with such frames left a record.
A leader that sent no batches behind a worker's MiB kept a small write waiting for 9.4 s in the simulator, against 2.0 before. At first a reader's MiB, which holds nothing, bought it 8.0 s against 0.6. That one now excuses no silence, and [a standby has since brought the 2 s back](outpacing.md).

Fetching a stripe from each witness would have passed the simulator's test with no more patience, since its links are separate. A real thin link is shared, so we did not build that.

The first version of this passed in the simulator and lost 20 epochs on real processes. It looked for a backlog in the turn that sent the copy, and a real link has none until that turn ends.

## What it cost on wide links

Timing every workload against 0.3.0 showed that this design had made values of 64 KiB three times slower on loopback. The leader gave a large frame to f+1 witnesses, and sent its batch only to those.
The others had to fetch the batch from their peers. But the next frame went to whichever links were free, so its batch often needed a witness that was still fetching.

We first blamed the credit, but taking that out changed nothing. Now a copy that a witness confirms within a round trip and the usual jitter lets the next MiB of frames go to every witness at once.
A thin link confirms nothing that soon, and one that has just turned thin wastes copies of at most that MiB. We chose a count of bytes because it needs no timer.

| `large-values.json` on 2,000 records, 2 s a phase | a transfer's p50 at 2,000 grants a second, ms | thousands of grants a second, flat out |
|---|---|---|
| 0.3.0 | 17, 18, 16 | 6, 6, 8 |
| copies for f+1 witnesses | 78, 93 | 2, 2 |
| the same without credit | 59 | 2 |
| copies for all while they are quick | 13, 13 | 8, 7 |
