# Checkpoints that cost a burst nothing

## The problem

A trial build with a faster replay and one sync carried the burst with a p99.9 of 43 to 54 ms, but only with checkpoints off. With them it was 400 to 5,000 ms.
The hottest accounts keep up only while a round takes under 6 ms, so a millisecond more puts them seconds behind.

## What they cost, and why

That trial build ran 3 million records with Zipf 0.4, so that no variant left accounts behind for the next. Five variants took turns in one cluster, in random order, for 3.5 s at 400,000 grants a second each.
Five witnesses and two coordinators shared 32 cores and one disk. Each figure is one turn. The host took 1 to 2 cores from three clusters, and 8 from a fourth, whose last three turns fell seconds behind and are left out.

| checkpoints | a transfer's p50, ms | the log's mean write, ms | MB a second, all nodes | one turn of encoding |
|---|---|---|---|---|
| none | 13.8, 15.1, 20.0, 12.7 | 0.89, 1.02, 1.49, 0.78 | | |
| encoded, and thrown away | 37.9, 14.5, 14.1 | 2.09, 1.08, 1.00 | 440 to 495 | 0.2 to 0.4 ms |
| junk written, and nothing encoded | 16.6, 27.6, 16.9 | 1.14, 2.23, 1.44 | 260 to 300 | |
| at a fixed 128 MiB a second | 19.5, 17.2, 20.5 | 1.35, 1.27, 1.41 | 220 to 240 | 0.2 ms |
| as in 0.5.0, at 14 times the log | 22.0, 30.5, 25.3, 28.2 | 1.45, 2.00, 2.03, 2.16 | 250 to 260 | 1.5 ms |

- **Most of it is the disk.** Checkpoints double the time of the log's write, and so a transfer's. Junk alone costs about as much as a checkpoint at the same rate.
- **Encoding and copies on write are small.** Twice as many bytes, thrown away, cost about 1 ms in two turns of three. They took a tenth of one node's core. So another thread for them has little to gain, and was not built.
- **Pacing by the log gained no pace.** The disk took the same 250 MB a second either way. The rule only made each step as large as it may be, 3 MiB, which holds a witness's core for 1.5 ms and its disk for longer.
- The standby writes as much as the one witness whose turn it is. We had left it out of the arithmetic.

The collector was not timed apart. Chunks are reused, so the variant that throws them away includes all that it costs.

## Giving way

So a burst needs the disk to itself. A node now writes no checkpoint while its log has lately grown over twice as fast as usual, and by over 16 MiB a second. One that is under way waits, and is given up once 32 MiB of changed records have queued for it.

- The signal is the log's bytes and not the replay's share of a core, because the disk is what they compete for. The simulator can test it too.
- "Twice the usual" alone would take a node's first half minute for a burst. A fixed rate alone would never spare a load with many writes, which passes it all day.
- A lasting peak becomes the usual load within a minute. Checkpoints resume before that once the log is a quarter longer than the last of them.
