# The round is short of processors, not of one stage

A throw-away trial still beat the product on the main job, and the floor was twice as fast at 120,000 grants a second and seven times in the burst.
We expected to find a few slow stages. **We timed about 40 switches and found none.** We kept four small ones, and the targets are still missed.
[round-figures.md](round-figures.md) has what they gained over whole runs.

## How it was measured

The machine had 32 virtual processors. The load had a million records at Zipf 0.56, whose hottest account is as hot as the main job's. Checkpoints were off.
The switches were a few lines each in a trial build that was not kept, and its processes shared them through a mapped file.

A p99 of one or two seconds varied by a third, which hid every lever. So one cluster ran under a constant load, and each switch was on for 0.3 s in turn, four to six times.
We timed the *loop*: the mean time from a call to the waking of its caller. A transfer takes two loops. Identical settings still differed by about 5%, so smaller gains are not proved.
The burst's figures are at 380,000, since at 400,000 all workers soon wait behind the hottest accounts. Even at 380,000 they did within 45 s.
We left out runs in which the host took more than about a core.

## Where the time goes

These are means in ms from one quiet run, for the witness that signed third. The product's are weighted by a batch's bytes, and the floor's are not.

| | the product at 120,000 | the floor | the product in the burst | the floor |
|---|---|---|---|---|
| from a frame's sending to the cut | 0.97 | 0.46 | 2.2 | 0.43 |
| then to the witness | 0.48 | 0.37, with the leader's replay | 1.2 | 0.60 |
| then to the end of its replay | 0.93 | 0.21 | 4.1 | 0.52 |
| then to its countersignature | 0.83 | 0.58 | 1.1 | 0.41 |
| then to the client's checked answer | 1.03 | 0.41 | 3.3 | 0.53 |
| busy cores | 21 | 13 | 24 | 19 |

In the burst every stage is in proportion to its batch. The replay is busy for 70% of the time, so batches grow until the usual request is in one of 80 KB.
Each batch then passes through the leader, five witnesses and the load as a wave, which needs more than the 32 processors. The kernel's own counts
showed 11 threads waiting for a processor on average, and 7 at 120,000. So whatever saves processor time anywhere shortens every stage, and no one saving shows.

**Part of the floor's lead is its protocol.** We gave it relays to three witnesses, checks of the certificate's signatures, and our pace of batches and numbers of threads.
Its p99 rose from about 8 to between 9.0 and 9.7 ms at 120,000, and in the burst from 12 to between 14 and 17. That alone takes nearly half of the margin in our target of 1.4 times.

## What was kept

| | gain by itself |
|---|---|
| A witness starts on 3 threads and a coordinator on 4, in place of 4 and 8. They grow by thirds, and no longer double. | With those numbers fixed, the loop at 120,000 fell from 4.38, 4.00 and 3.94 ms to 4.07, 3.77 and 3.65. The leader saved 0.6 of a core. |
| A lane takes 16 KiB of operations, in place of 4. | One lane saved 0.6 of a core at 120,000, and the replay was no slower. |
| A lane's thread spins for 30 µs, and no longer for as long as its task took. | It saved 0.7 of a core in the burst. |
| A turn reads the lease clock once. | The trial read it once a millisecond, which saved 0.3 of a core and perhaps 5% of the loop. That form could miss a suspend between two turns, and the kept one cannot. |

The alarm's goroutine also leaves its turn to the loop's own, which need not grow a stack. That could not be told from noise.

In the trial, switches like these and five smaller ones together took the loop from 4.16 and 4.08 ms to 3.79 and 3.53, and in the burst from 10.1 to 8.2.

## What lost

| | |
|---|---|
| Lean witnesses, which write no bytes of grants | Even with nothing kept to rebuild a part from, a witness's replay took 27 to 29 ns a byte against 28 to 32, and the loop did not change. A sound form would have to keep undo journals until parts are acknowledged. It was not built. |
| Checking a small proposal in the witness's turn ("Check a small proposal in the witness's turn") | It saved 0.1 ms. But the test of a far leader then gave that leader a delay record, so it was removed. That test fails on 2 of 48 other seeds without the change, and on 1 with it. |
| One goroutine that reads all relays every 500 µs, on sockets that wake nobody | The best of the rest: 3 to 9% at both rates, and 0.5 of a core. A witness would have to date each relay back to the sweep before, or a leader could hold writes for longer. We did not build that. |
| No relays at all, as a bound | 5 to 8% at 120,000, and **15 to 25% in the burst**. This is the price of the rule against held writes. |
| No offers; offers in lots | Nothing, though in the burst most relays outlast their grace. |
| A third thread for the replay; sessions that keep their lane; more lanes; fetching idle queues | Nothing, or worse. One thread took 38 µs a KB, and two or three took 28. |
| Batches of at most 12, 24 or 64 KB | The first two doubled the burst's round, and the last lost an eighth flat out. A batch costs a witness about 0.3 ms whatever its size. |
| Batches 0.5 or 2 ms apart; 2 or 32 in flight; no early cuts for contended records | Nothing, or worse. |
| A replay that starts before the echoes | It starts 0.25 ms sooner, but the disk sets the pace. With distant witnesses the ledger would wait for them. |
| Signing the proposal beside the turn; sending the header first; more threads that write | Nothing. |
| A thread that blocks on each server's link | A fifth worse, with the further threads that it needs. |
| A timer slack of 1 µs; `SCHED_BATCH` | Up to 4% each at 120,000. The first cannot be set with cgo, and the second would make a node wait behind any other busy program. |
| Fixed cores for each process | It halved the waiting for processors and took a tenth off the round, but not off the p99. |
| No second copy of a write; no note of the log's end; fewer collections in the nodes | 0.1 ms at most. |

## What we would try next

The slowest rounds of a phase come in its first 200 ms, while 25,000 new goroutines grow their stacks. In the burst one client now and then gets a delivery 7 to 12 ms late,
and we do not know why. After those, we would build the sweep of relays. Flat out the limit is still the replay, at about 1.45 µs a grant on two threads.

## Wrong guesses

- That the trial's lead came from lean witnesses. More of it comes from relaying only writes that are 5 ms old, which breaks the promise against held writes.
- That relays cost most through their offers.
- That smaller batches would flatten the waves.
