# Stalls, and saves that rest

## The problem

One run of the main job in three [had stalls of half a second](figures-0.6.0.md), in two builds alike. We suspected the disk, and had no stamps.

## What a trace showed

[The trace](where-the-time-goes.md) notes every request to the file system that takes 10 ms, and every time that a process has not run for as long. We traced six whole runs, and none had a stall of half a second.
**So the cause of those two is still not proved.** One run had a smaller one of a kind that could grow to that.

| in the 5 s after its burst | |
|---|---|
| a write to the log | 11 ms, and up to 84, on all five witnesses at the same moments |
| the longest stalls | all syncs, and no pause of a process |
| each witness's supplement | 26 MB a second, against 7 of log |
| a transfer's p50 and p99 | 128 and 1,127 ms |

The host took about 3 cores in that run. But runs that lost 5 to 9 had writes of 2 to 4 ms, so the disk was slow by itself. It [takes only so many new bytes quickly](slow-moments.md#the-disk-has-a-credit).

Two of our rules then made it worse:

- A save writes four bytes for each byte of log, whatever that costs. So it kept the slow disk's queue full.
- Saves wait out a burst, which they tell by the log's growth. A slow disk slows that, so they went on at the worst moment.

## The options

| | |
|---|---|
| Treat a slow disk as a burst | It needs a threshold for slow, which differs tenfold between disks. Coordinators also have no log to time. |
| A low priority in the kernel | The queue is in the host, or in a cloud's volume. |
| **Rest for three times as long as the last write took** | Built. It needs no threshold, and on a quick disk the rest is about the usual pace. |

A checkpoint goes without its rest if it has fallen behind the log, or a peer copies it. So the log stays bounded, and **a checkpoint can still crowd a slow disk.** A supplement always rests, since it only shortens a start.

## What it gains

The disk's credit cannot be spent on demand. So the commit "Time the round's hand-offs, its pace and its disk behind switches" makes all nodes share 250 MB a second.
The rest was on and off for a second each, at 120,000 grants a second on a million records, in three runs. Times are in ms.

| | a transfer's p50 | p99 | a write to the log | MB a second of saves |
|---|---|---|---|---|
| the slow disk, without rests | 15, 16, 15 | 64, 61, 45 | 1.7 to 1.9 | 59 to 71 |
| **with them** | 11, 12, 12 | **20, 26, 24** | 1.1 to 1.2 | 23 to 37 |
| the real disk, without; the host took 0.5 to 1.9 cores | 9.9, 11, 10 | 19, 17, 16 | 0.83 to 0.94 | 76 to 169 |
| with them | 9.1, 11, 9.9 | 18, 18, 17 | 0.77 to 0.94 | 51 to 81 |

A second without rests also makes up for the one before, so the table overstates how much less is saved. On a disk that stays slow, a start has more to replay. [The standby's rests lengthened a start](the-standby-at-a-start.md) even on a quick disk, so its supplements no longer rest once they are behind.

## One disk that hangs

The same commit hangs chosen nodes' disks for 0.7 s in every 3, with three witnesses on four crowded cores. With the coordinators' disks hung, the longest gap between grants was 20 ms.
With one witness's it was 23 to 59 ms in seven runs, against 34 with none. An eighth run had 126 ms and a p99 of 442. We kept too little of its trace to say why, and the machine was shared.

## Wrong guesses

- That a stall is one slow write, which a majority should hide. On one machine all witnesses have the same disk.
- That fresh memory stalls a node. The first run on a new machine was the worst on both that we traced, but that showed as time taken by the host, and no pause was over 42 ms.
