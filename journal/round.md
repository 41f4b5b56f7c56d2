# Shortening the round

At 8280725 every latency target was missed, and the burst's p99 was over a second. The hottest accounts change hands once a round, and a
round in the burst took 15 to 25 ms. [replay-cost.md](replay-cost.md) and [client-cost.md](client-cost.md) freed the cores. This is what
was done to the round itself.

We stamped each batch at eleven places in the three kinds of process (04e1dd7 has the stamps). Unless it says otherwise, a figure is from the
first machine of [baseline.md](baseline.md) with nothing else on it, and with 2 or 3 million records. The same build differs by 10% from one minute to the next.

## Where the time went

Medians in ms. The last two columns are half an hour apart, and only their shape should be compared.

| stage | 120,000/s at 8280725 | 400,000/s at 978404f | 400,000/s at 12318b4 |
|---|---|---|---|
| from the frame's send to the cut | 1.0 | 1.2 | 1.1 |
| the leader's replay | 0.4 | 1.6 | 1.7 |
| until the witness's core sees the batch | 0.2 | 1.0 | 0.3 |
| echoes and checks, and the replay before it | 0.2 | 1.2 | 0.9 |
| the witness's replay | 0.4 | 1.5 | 1.7 |
| sync, until it signs | 0.4 | 1.4 | 0.1 |
| until the leader has the certificate | 0.3 | 1.2 | 0.2 |
| signing, and on to the client | 0.6 | 0.6 | 0.5 |

In the middle column a core replays nine tenths of the time, and nearly every stage costs one more replay: its event waits for the
replay of the next batch. The network and the disk hardly matter.

## What was kept

| step | commit | effect |
|---|---|---|
| check a frame's signature on its link's goroutine, not in a job | 2a24090 | From the send to the cut, 1.0 to 0.6–0.9 ms, beside other work. |
| one replay a turn; links hash and sign the deliveries | 45021c6, ecf8783 | With their forerunners in 04e1dd7 on the second machine, the burst went from 292,000–375,000 to 340,000–385,000. |
| full frames and batches every 1 ms, not 2; witnesses get 4 cores, coordinators 8 | 978404f | A transfer's p99 from 11.7 to 10.1 ms, and from 40 to 33 in the burst. One run each. |
| sync a batch while it is replayed | 6f3dfe4 | From 10.1 and 10.5 ms to 9.6 and 9.3; in the burst from 34 and 39 to 28 and 29. |
| take urgent events in the middle of a replay | 12318b4 | Below. |

**Syncing before the check is done** lets a false batch reach the disk. The store shows it to no reader until the replay agrees, and cuts it off
otherwise. After a crash in between, the batch is last in the log and the next start cuts it off. So the rules of epochs never see it. There are two
prices. A bug that made only the last batch fail its replay would look the same, so the witness logs it. And a batch that made the replay panic would do so at
every start; an honest leader would have panicked before sending it.

**Interrupting a replay.** Every 64 operations a witness looks for new batches and a finished sync, and a leader for countersignatures. We
considered moving the replay to another goroutine, but every use of the ledger would then have needed a guard against a race. Harborline, alternately:

| a transfer's p99, ms | at 120,000 | in the burst |
|---|---|---|
| 978404f | 10.8, 8.8, 9.3, 9.0 | 46.6, 42.5, 37.4, 40.5 |
| with 12318b4 | 9.2, 8.7, 8.6, 9.0 | 31.2, 38.9, 33.8, 29.7 |
| second machine, 978404f | 43.0, 17.9, 18.4 | 3,539, 1,835, 2,523 |
| second machine, with 12318b4 | 19.7, 17.9, 35.3 | 2,425, 1,786, 2,687 |

Just before, while the host was busier, 978404f gave 118 and 340 ms in the burst. Interrupting does nothing for a machine that cannot replay 400,000 grants a second at all.

## What lost

The first four are in 04e1dd7, each behind a variable. Two runs each, against 10.1 and 10.5 ms at 120,000, and 34 and 39 in the burst.

| option | p99 at 120,000 | in the burst | why not |
|---|---|---|---|
| the link's goroutine runs the core's turn | 10.8, 10.2 | 30, 33 | Little gain for a much harder loop. |
| the core writes small messages itself | 10.0, 11.3 | 37, 49 | None, and a hung peer could block the core. |
| a witness checks a batch in its turn | 10.2, 11.0 | 40, 32 | None. |
| those two, and the early sync | 8.3, 8.8 | 63, 75 | The best at 120,000, but the core has no time to spare in the burst. |
| frames and batches every 0.6 ms | 11.3, 10.8 | 43, 37 | A better median, a worse tail. |
| awaited releases every quarter of a round, not tenth | 12.3, 12.0 | 55, 34 | |

Nodes pinned to their own cores were tried twice, and both trials were spoilt: once the leader had the standby's one core, and once other work
had the witnesses'. We know nothing about that.

### Our own assembly

Hashing two messages at once (4be88b2) was three times as fast as `crypto/sha256`. It was also 240 lines, some of them assembly, that every worker
had to trust. 42c2473 went back to the library, and shares a batch's hashing among three goroutines instead.

| one run each | a transfer's p99 at 120,000 | in the burst | µs a grant in the burst, all processes |
|---|---|---|---|
| assembly | 11.3 ms | 36 ms | 44 |
| the library, on one goroutine | 13.1 ms | 114 ms | 42 |
| the library, on three | 11.7 ms | 40 ms | 48 |

The tables for signatures stay, though they are our own curve arithmetic too. They are Go, and without them 1,000 clients cost half as much again.

## A fault that the speed work uncovered

Replaying one batch a turn moved the simulator's events, and `TestNoStormOfEpochs` failed with a tenth of messages lost. Over 200 seeds, 131 changed
epoch for no reason. The leader sent a late batch again after six rounds, losses made rounds longer, and that wait
passed the 600 ms after which witnesses find it silent. It now waits 150 ms at most (b5515a7), and none of the 200 does.

Moving signature checks to the links also made them take no time in the simulator, so its slow coordinators were no longer slow. They are again since 74eae08.

## Relieving the one thread

These trials were on the second machine, which replays about 390,000 grants a second and so sits at the edge of the burst. Builds alternated,
and runs are in order. Its host took much time from a few runs, which are marked *.

**Drafts** (6eaeeba, kept). Every 256 entries the core hands the parts so far to another goroutine, which hashes and copies them while the rules go on.
Before, all hashing began after the last operation.

| harborline | before | with drafts |
|---|---|---|
| a transfer's p99 in the burst, ms | 2,523*, 1,999, 713, 901, 1,458 | 1,343, 170, 1,753*, 381, 868 |
| achieved, thousand grants/s | 349*, 368, 394, 398, 390 | 394, 399, 379*, 395, 393 |
| a transfer's p99 at 120,000, ms | 72*, 20, 16, 16, 18 | 18, 17, 26*, 18, 18 |
| µs a grant in the burst, five witnesses | 19 to 23 | 24 to 25 |

The ranges overlap, and the burst is still missed by far. It stays because four pairs of five favour it, as did an earlier trial flat out with 128
entries a draft: 366, 380 and 392 thousand against 396, 402 and 425. The price is a quarter more processor time in a busy witness, and nothing at 120,000.

| lost | commit | thousand grants/s flat out: without; with | why not |
|---|---|---|---|
| a short name and value inside the record, to save a cache miss | 7c29dfa | 355*, 402, 377, 367; 397, 402, 398, 377 | Within the noise, and a `Once` id would take 55% more memory. |
| profile-guided compilation | cb193d1 | 362*, 376*, 406, 361*, 403; 332*, 358, 365, 406, 389 | It used 9% **more** processor time, in all five pairs. We did not find out why. |

Edits of a few lines, never committed, gained nothing either. Cores that spin before they sleep cut the median by a tenth and lengthened the tail. A timer
slack of 1 µs cut it by 7% for a tenth more processor time. More or fewer processors for each node made no difference.

Sending a batch's frames before the leader has replayed them would overlap the two replays. By the table above that saves about a sixth of a round in the
burst and a tenth at 120,000, and adds no capacity. It was not built: witnesses would hold state from an unsigned batch, which the rules of epochs do not cover.

## What stops it now

**One thread replays a shard.** It takes 1.8 µs a grant on the first machine, and by its peak about 2.7 on the second. The leader's core at 470,000 a second
before drafts, as a share of one processor:

| fetching records from memory | the rules, and writing entries | its share of hashing the parts | parsing | all else | idle |
|---|---|---|---|---|---|
| 24% | 31% | 22% | 6% | 10% | 7% |

Flat out, against 479,000 and 493,000 grants a second:

| tried, and not kept | grants/s |
|---|---|
| the core spins until its helpers finish, so as to stay on its processor | 508,000, 490,000 |
| that, with a third helper | 500,000, 509,000 |
| that, with 128 operations fetched together | 495,000, 528,000 |
| the core locked to one thread | 488,000, 458,000 |
| no helpers | 425,000, 433,000 |

Splitting the rules over threads by record was built before, and was no faster on the cluster. Two shards are the way past this thread, and then
the cores run out: a grant takes about 43 µs over all processes, so a million a second would need 43 cores. Two shards gave 592,000 and 557,000 in trials of 4 s,
but 522,000 and 533,000 over 10 s. Three gave 497,000.

**A hot record** changes hands once a round. At 200 grants a second a round takes 1.3 ms: five hops of about 0.12 ms, a sync of 0.4, and
signatures. That caps it near 750 a second, so 1,000 needs faster wake-ups or a faster disk than this machine's.

## Wrong guesses

- That thread wake-ups were the thing to remove. They are a third of a witness's time at 120,000, but three ways of avoiding them gained next to nothing.
- That a burst which fits the cores would be served. With half the cores idle, one thread was the limit.
- That a profile could only help the compiler.
