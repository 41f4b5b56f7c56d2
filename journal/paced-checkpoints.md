# Checkpoints paced by the log, and ten times the records

Checkpoints are [no longer paced this way](checkpoints-in-a-burst.md).

## A start after a peak

[A start is its replay](start-after-a-kill.md), and the shard waits for the witness with the third newest checkpoint. Witnesses write in turns, and at a fixed rate that one was 19 to 25 s old, so it had the whole burst to replay.
What matters is the log's length, not its age. So a checkpoint now writes at least 14 bytes for each byte of log. At 120,000 grants a second that is the old rate, and only a peak pays more.

Five witnesses with 3 million records ran 24 s at 120,000 and 10 s at 400,000, on one machine. Every node was then killed and started. Each row is one run.

| checkpoints | one takes, in the burst | the median second's p99, steady and in the burst | service after |
|---|---|---|---|
| at 128 MiB a second | 8.6 s | 18.9 and 57 ms | 13.1 s |
| paced by the log | 3.1 and 5.0 s | 17.4 and 39 ms | 9.5 s |

The target of 7 s is missed. The host was noisier in the first run, so the better p99 is no gain of this, and part of the 3.6 s may not be either. The rule asks for 2 s a checkpoint, which was not reached.
A fixed rate three times as high was not timed. It would also have cost the steady load.

Two more ideas lost. They are in the commit "Try four lanes at a start, and longer flushes of checkpoints". On the same disks, starts took 10.3 and 10.1 s with four threads for the replay, and 10.0 and 10.3 s without, although nine tenths of a replay is in the lanes.
With flushes of 1 MiB in place of 256 KiB, the burst's checkpoint took 9.0 s and its p99 was 67 ms, in one run. Seven seconds probably need checkpoints that write only what has changed.

## What the pacing costs the burst

[Two pairs of runs](round-figures.md) had suggested that it raises the burst's p99.9 by a quarter. So one cluster on a quiet machine ran 13 bursts of 7 s at 400,000 grants a second, with 4 s at 120,000 before each.
A trial build switched the pacing on or off after every second burst. The first burst is left out, since it also starts the load's goroutines. It was paced, and its p99.9 was 2,228 ms.

| a transfer, in ms: the mean and range of six bursts | p50 | p99 | p99.9 |
|---|---|---|---|
| paced by the log | 21.3 (19.7 to 23.3) | 48 (35 to 75) | 1,350 (991 to 1,524) |
| at 128 MiB a second | 21.0 (18.9 to 23.8) | 47 (34 to 72) | 1,218 (803 to 1,655) |

The p99.9 differs by 132 ms, with a standard error of 155. So no cost showed, and the pacing stays. Six bursts cannot rule out a quarter either, but two unpaced ones differ by a factor of two, so two pairs had been no evidence.

## Thirty million records

Three witnesses and a coordinator held values of 128 bytes, with no load and no log. The host had five to ten times more work than cores. Each figure is one run.

| | 3 million | 30 million |
|---|---|---|
| the first start | 2.9 s | 55.9 s |
| every node is killed and started | 2.1 s | 25.5 s |
| an empty witness refills | 3.4 s | 39.9 s |
| `backup` | 9.7 s | 81.6 s |
| its peak memory | 1.2 GiB | 11.3 GiB |
| a witness's | 1.2 to 1.4 GiB | 11.6 to 12.9 GiB |

Starts and refills took twelve times as long, and the first start nineteen. Loading alone took eleven times the user time, and twenty-one times the system time, most of it to bring in fresh pages. Its profile shows no step that grows faster than the records.
A store and its ledger alone, three times each on a busy machine, took 1.3 to 1.7 s at 3 million and 15.5 to 23.4 at 30. That was again ten times the user time, and 23 times the system time.
With several shards `backup` still holds them all, since it replays each until their transfers agree.
