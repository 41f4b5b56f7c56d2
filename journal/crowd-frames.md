# What a transfer waits for in its client, with 16 clients and with thousands

We set out to shorten the main job from the client's side, and to bring 250 clients from a p99 of 36 ms or more to 30. **We did neither.** This page has the measurements that stand in the way.

All runs had one machine of 32 virtual cores without AVX-512 IFMA, and 500,000 to 2 million records. The host took 0.1 to 1.5 cores, so by our rule many of them compare nothing between runs.
So variants took turns within one run, 0.7 s each. Their times count from the call. We put the noise at 5% for a p50, and more for a p99. The commits "Time a crowd's costs, frames after deliveries and the window's laws behind switches" and "Time the frames that wait for a wave, and a crowd's spacing, behind switches" have them.

## The roofline

These are ms for both of a transfer's rounds together, at 120,000 grants a second.

| | 16 clients | their slowest 1% | 250 clients |
|---|---|---|---|
| its calls wait for their frames | 0.95 | 1.57 | 1.9 |
| from the frame until the certificate's last witness has the batch | 3.46 | 5.96 | 13.4 |
| from then until the client has the delivery | 4.42 | 6.70 | 16.0 |
| the client checks it | 0.22 | 0.23 | 0.17 |
| the caller wakes | 0.16 | 0.24 | 1.3 |

So the client has 1.3 ms of 9.2, and adds 0.7 of the 5.5 by which the slowest are slower. Only 8% of those had waited for a lock. In the burst, [the load's collection](where-the-time-goes.md) makes the tail.

The load took 6.9 cores there, and the floor's load 5. Workers take 19% of that time, writes to sockets 16, Go's scheduler 13, making frames 12 and certificates 10. Only the writes, frames and certificates are the product's to cut, and they are paid by the frame.

## Sixteen clients

Cells are a transfer's p50 and p99.

| | one process | in the burst | 16 processes |
|---|---|---|---|
| as it was | 9.3, 15.4 | 15.5, 29.5 | 11.3, 17.3 |
| no pacing once a delivery's callers have all answered | 8.8, 15.0 | 14.6, 25.7 | 11.5, 18.2 |
| that, and a frame waits twice as long for a delivery | 8.8, 14.1 | | 10.9, 15.9 |
| writes and commits wait for no company | 9.1, 16.6 | 16.2, 49.4 | |
| a delivery's requests and channels are prefetched | 9.6, 15.3 | 16.7, 31.0 | |
| a later run, as it was | 8.2, 12.0 | | 12.4, 19.6 |
| there, a longer wait, and no frame leaves in the midst of a wave | 8.5, 12.9 | | 12.2, 18.2 |

A commit waits 0.35 ms for its frame. We guessed that a frame often left by the clock just before the woken callers answered. The last row rules that out, and the wait stayed at 0.38. With no waiting for company at all it was 0.29, so most of it is the wave itself.
The third row did not repeat, so **the last row gains nothing that we can show here.** It is in the product all the same. When we took it out again, `TestOverloadKeepsItsGoodputAndEnds` failed, with 98.6% of a light load served after the overload, where it wants 99. We think that fewer small frames help its thin links.

## 250 clients in four processes

They send only 28,000 frames a second, since reads already wait for company. Four fifths are for a write or a commit. The machine has 22 to 25 cores busy whatever we change, since batches and frames grow to fill it.

| | p50, p99 | |
|---|---|---|
| as it was, in two runs | 27.9, 52; 26.4, 51 | |
| **no relays** | 22.1, 37 | only a bound |
| no check of certificates | 26.8, 55 | likewise |
| the leader checks no signature | 31.2, 54 | likewise |
| witnesses hold no batch and send no offer | 28.4, 52 | likewise |
| a witness checks no late offer's signature | 25.8, 48 | kept in a safe form |
| 30 batches in flight | 29.8, 55 | |
| the leader's pollers leave the turn to its loop | 28.8, 53 | |
| two frames in a round, writes too | 24.9, 42 | kept |
| one in a round and a half | 27.4, 46 | |
| that only for reads | 21.9, 43 | The reads pay for it, and we did not time them. |

A later run had the two that we kept: 27.6 and 50 with both, 27.2 and 51 without the spacing, 27.8 and 51 without the other, and 28.3 and 61 as it was. **So neither is shown to gain on one machine.**

- The spacing stays because of separate machines. There it took the p50 of 160 clients on eight shards from 117 to 132 ms down to 96 to 111, when switched within one run.
- A witness checked each late offer's signature in its own turn, which took 9% of its time in a starved cluster, and made the next offers late. It now puts that off for up to 20 ms while a batch that has come has the frame, and always checks before it blames.

The longest stage is from the certificate until a client has read its delivery: 2.5 ms for half of them, and 7 for the last. A batch wakes 80 clients at once, each of which then needs about 300 µs, on 16 threads.
In 16 processes the p50 was 45 to 76 ms with little more processor time. We think that their 32 threads then keep the nodes' threads waiting at each hop, which clients on their own machines would not.

## Thousands

These are from before the two changes, in eight processes, for 3 s each.

| clients | offered | served | p50, p99 | cores: load, leader, witnesses |
|---|---|---|---|---|
| 2,000 | 20,000 | all | 16, 46 | 8.6, 4.8, 8.6 |
| 2,000 | 120,000 | 115,000 | 92, 532 | 11.9, 4.7, 8.8 |
| 8,000 | 10,000 | all | 12, 22 | 6.7, 4.0, 8.5 |
| 8,000 | 60,000 | 44,000 | 422, 1,327 | 12.1, 5.8, 8.6 |

Nothing broke: no call failed, and no answer was wrong. The machine is full, and at rounds of 40 ms and more all of the slowest transfers wait for the hottest locks.

## What stands in the way

Of all the bounds, only that on relays came near the target. Each write costs five more writes to sockets, five wakes and five turns. [The bound on a cheat](relays.md) needs them all, and at once.

## Is it the collector?

With `--processes 16` we expected each process's collections to make the tail, and meant to cut the client's garbage. A bound came first: the same job with `GOGC=off` in the clients, on 500,000 records.

| a transfer's p50 and p99 at 120,000 | Go's default | no collection at all |
|---|---|---|
| the host took 2.4 cores | 15.7, 27.9 | 18.7, 31.7 |
| it took 3.0 | 11.4, 25.6 | 26.1, 47.6 |

By our rule these compare nothing. But they give no sign of a gain, and a grant's processor time was 73 and 67 µs in the clients without collections, against 76 and 81. The servers take 90 more, so 20 cores are busy at that rate.
A process collected every second or two, for 8 to 15 ms on its two threads, with 11 MB alive.

A grant makes about 1.1 KB of garbage. The delivery is 35% of it, the `Grant` 31% and the copy that `Value` returns 11%. The first and last are promised, for `Proof` and for the caller.
Moving every seldom used field out of the `Grant` would save about 64 bytes, or 6% of the collections. **So we cut nothing.** The processor's profile is flat: the largest parts are sockets at 9%, `select` at 9% and checking deliveries at 8%.
