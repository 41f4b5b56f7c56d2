# Replaying a backlog on threads that stay awake

**This is not in the product.** It only added speed, and "Revert the speed work that followed 0.4.0" took it out.

## The problem

Two witnesses miss 10 s of the burst and return, and 10 s later a third hangs. On a quiet machine, grants then stopped for 1.3 s, and for 2.6 s in a later version. The target is 100 ms.
A start after a burst took 9.5 s, where the target is 7. [Both are mostly a replay](after-a-burst.md).

## Where the time went

We suspected that named frames, the rules for thin links, the memory budget or paced checkpoints had slowed the fetching. So we counted each second of a returning witness, in the scenario `witness-needed-after-burst` with 3 million records.
Its core replayed for 880 to 920 ms, and parsed or queued batches for 40 to 90. Only 25 to 50 ms went to anything else, so the windows, the syncs and the signatures had next to nothing to give.

One thread replayed a ticket in 2.2 µs, which is 430,000 a second with the parsing. The scenario needs about 500,000. A gap is the small difference of those two large numbers, so a tenth more work or a slower host doubles it.
The run with 2.6 s had had a burst 5% larger.

## Options

[Earlier trials](after-a-burst.md#a-returning-witness) had found more threads to be no faster. But those threads slept after 30 µs without work, which is less than the serial part between two passes. They woke 0.2 to 0.5 ms later, when the pass was over.
In a round that is right, since the next batch may be long in coming. In a backlog the next batch is already there.

A trial build changed its way after every 4 MiB of log, on a quiet machine of 32 cores where a witness may use four. These are µs a ticket, over two returning witnesses and five starting ones.

| threads | they spin for | returning, beside the load | at a start |
|---|---|---|---|
| 1 | | 2.21 to 2.32 | 1.80 to 2.01 |
| 2 | 30 µs | 2.26 to 2.37 | 1.87 to 2.13 |
| 4 | 30 µs | 2.01 to 2.13 | 1.56 to 1.91 |
| 2 | 2 ms | 1.88 to 1.92 | 1.53 to 1.77 |
| **3** | **2 ms** | **1.71 to 1.79** | **1.19 to 1.48** |
| 4 | 2 ms | 1.98 to 2.10 | 1.34 to 1.66 |

Four threads leave no core to the links and the disk. With no such cap they still matched only three, and 0.45 µs of a ticket is serial.

**Spinning is dangerous on a full machine.** With two to three times more work than cores, one thread took 2.45 µs, four took 2.45 to 2.72 and eight 4.13. With a fixed lane each, which no other could take over, eight took 17.
No count of cores tells whether they are free. So the node times both ways in stints of 256 KiB, and takes the faster for 15 stints in 16. That costs about 3% where the threads win.
Our first rule kept a moving average of each way's pace. One stall of 50 ms then turned it from the better way for many stints, and a test lost 20 to 34%. It now sums time and bytes, so the way in use has the weight.

Another core also parses each fetched reply while its first batches are replayed. That takes 0.09 µs a ticket off the core, or 4%. It stays within one turn of the core, so the simulator's draws are as before, which an earlier version had shifted.

Every batch is still replayed in full, and its root is compared. A node that is at most 200 batches behind does none of this, and nor does one on a machine of under 8 cores: [lanes gained nothing on four](starting-sooner.md).

| not built | why |
|---|---|
| Leaving out the parts of old batches | By the profile it is a fifth of one thread's time. But each part's hash goes into its session's next, so the witness would have to take those hashes from a peer, and could compare no root meanwhile. |
| Copying a peer's newest checkpoint | It is 4 to 8 s old when the burst ends, and takes 3 s to copy and load even on one machine. That is about the replay that it spares, and the witness would lose its log. |
| Copying only the records that have changed | The burst touches 70% of them. |
| Hashing every record's head while it loads | It is 5% of a replay after a start, and already runs in the lanes. |

## What it gained

The later code also has [light tickets](light-tickets.md), so only the table above has the threads' gain by itself. The first two rows are from a shared machine of 32 cores, at load averages of 15 to 25.

| | the burst, in grants a second | the gap when a third witness hangs |
|---|---|---|
| before | 334,000 | 1,008 ms |
| after | 338,000, 333,000 and 361,000 | 6, 29 and 6 ms |
| after, on a machine of its own with a busy host | 322,000 | 8 ms |

The target is met, with little to spare: the returned witnesses called themselves ready after 9 to 15 s, and the shard needs only one of them. The drill's load did not reach 400,000.

**A start still misses its 7 s.** The scenario `restart-after-burst` took 8.2 s on the shared machine and 12.3 s on the other, once each, after bursts of under 300,000. Loading took 1.4 to 1.7 s of that.
So the faster replay has not shown as a shorter start.
