# Speed, step by step

The baseline (`baseline.md`) just held 120,000 grants a second. This is each step from there, those that gained nothing
too. The machine is a 32-core AMD EPYC virtual machine, with all seven nodes and the load on it. Unless a row says "idle",
it was also running other work, so single figures are rough; we trusted only changes that a profile explained.

This file ends at 8280725. [replay-cost.md](replay-cost.md), [client-cost.md](client-cost.md) and [round.md](round.md) go on from there,
and the last says what limits the current version.

## Replay

The first profile put 8 µs of a witness's time on each grant, and a round waits for two replays, one after the other.
We had planned on 1.5 µs. Half the difference was memory: a look-up is three dependent cache misses, of over 200 ns each
here. `BenchmarkExtend` times a grant and its release among 3 million records, in batches of 1,024:

| step | commit | µs of wall time | |
|---|---|---|---|
| baseline | 6cece23 | 4.3 | |
| huge pages; look up 64 records' cache lines together; hash the parts on several cores | d3a1cb9 | 3.0 to 3.7 | with every record in the cache it still took 3.0 |
| split the steps by record over eight lanes | c56e4bc | 2.0 | on the cluster: from 127,000–146,000 to 199,000–211,000 grants/s, idle |
| wake the helpers before parsing, and let them spin | 44e4310 | | nothing: they gave up after 1 ms, before parsing had ended |
| run the lanes while later operations are parsed | 8913c24 | 1.3 | 282,000 grants/s |

Three helpers were no faster than two on the full cluster, and one was nearly as fast: when every core is busy, a helper
that loses its core holds a lane. A witness used 5.1, 6.0 and 7.3 µs a grant with one, two and three. A node now takes a
third of its cores at most (11f6153). That commit also stops sharing the hashing of deliveries among cores,
which 44e4310 had added; its effect was not measured apart.

## Pacing

With replay fixed, throughput stopped at 330,000 with a third of the cores idle. A timeline of each batch showed why. We cut
a batch every half round, every stage's time grows with the batch, and so the round and the batch fed each other.

| 400,000 offered, 1.5 to 2 million records | grants/s | p50 to a read's grant, ms |
|---|---|---|
| every half round | 328,000 to 337,000 | 340 to 500 |
| batches every sixth of a round, frames every quarter, 1.5 ms apart at least | 383,000 | 29 |
| a quarter and an eighth | 389,000 | 24 |
| both an eighth, 2 ms apart at least | 395,000 | 15 |

d94552b took the last, as a tenth of a round, for frames only once 16 operations wait. At 120,000 a second, cutting every
1 ms made things worse (p50 8.7 ms against 8.1): syncs queue behind one another, and each batch costs some 4 ms of
processor time across the nodes before it holds anything.

A release that others wait for now skips the pacing (104184c). A hot record went from 195 and 183 hand-offs a second to
276 and 264, in alternate runs, and gave 321 once the machine was idle.

## Waking threads

A third of all processor time was the Go scheduler putting threads to sleep and waking them, which is slow in a virtual
machine. With one core each, nodes were frugal (6 µs a grant) and slow (p50 46 ms); with 32 they used 18 µs. A local cluster
now gives each node a fifth of the machine and the load half (d94552b, c250dc4). Small deliveries are signed in the core's
turn, and before the next cut instead of behind it (11f6153).

## Checkpoints

Seven nodes wrote checkpoints to one disk at once, and a sync took 6 to 10 ms. With checkpoints off, the burst
gave 394,000 grants a second against 376,000 (11f6153 also lies between those runs), and syncs took 0.8 ms. Raising the threshold to 1 GB would have hidden them from harborline's 25
seconds and nothing more, at twice the restart time. Instead at most f witnesses write one at a time, and coordinators put
theirs off (c250dc4).

## Frames

See `frame-macs.md`.

## What stopped it then

- **Peak: the cores.** At 400,000 a second a grant costs about 60 µs: 20 in the load process, two fifths of that in waking 25,000
  goroutines three times for each job; 5.5 in each witness; 7 in the leader and 4.5 in the standby. That is 24 of 32
  virtual cores. A profile of a witness at 8913c24 gave spinning 16%, SHA-256 11%, fetching records from memory 9%,
  sleeping and waking 9%, a checkpoint 7% and copying 6%.
  600,000 would need 36 cores at these costs.
- **The burst's p99: the hottest records.** The round is 15 to 25 ms there, mostly waiting for a core. The hottest account needs
  about 150 hand-offs a second, and gets 50. Transfers queue on the first few accounts for seconds, and with those that wait for
  them they come to about 1%.
- **The round at 120,000: no single stage.** Medians, in ms, on a busy machine: from the frame's send to the cut 1.4, the leader's
  replay 0.7, to the witness 0.3, checks and echo 0.5, its replay 0.6, sync 0.9, certificate 0.4, signing 0.4, to the client
  0.3, its checks 0.2. Even at 2,000 grants a second a round takes 3 ms, so 1,000 hand-offs a second are out of reach here.

Not built: sending frames to the witnesses before the leader's own replay, and syncing during the witness's. Each would take one
replay out of the round, about a tenth of it at 120,000 a second, and each lets state run ahead of what has been checked.

## Wrong guesses

- That replay would cost 1.5 µs, from adding up hashes.
- That the hottest record was the limit at 200,000 a second. It was the replay, then the pacing, and only then the record.
- That the load was spread over 16 clients. The timeline showed six frames to a batch: see `baseline.md`.
