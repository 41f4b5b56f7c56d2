# Where the time goes on separate machines

This is the main job at full size, with each node on a machine of its own. [The same table for one machine](where-the-time-goes.md) explains the trace. Times are in ms unless they say otherwise.

## The questions

One machine cannot answer these, since its hops take no time and it lacks the cores for 25,000 verifying workers.

1. [A round took 14 ms](agents-on-separate-machines.md) in the burst, where five hops need 5, with servers under two cores each. Where does the rest go?
2. 25,000 workers behind agents got 210,000 of the burst's 400,000. Was that the small packets, as we guessed?
3. What stops eight shards, 100,000 workers, and a cluster with faults? [That has its own page.](limits-on-separate-machines.md)

## What the machines allow

They were virtual, with 8 cores. Traffic passes through tunnels that take 1.1 to 1.5 cores of each busy machine. A small program measured these, on the first cluster:

| | |
|---|---|
| a round trip of 200 bytes, beside the load | 2.2 to 2.6 from a quiet machine, and 5.6 from one whose host took 1.8 cores. The least of all was 0.94 |
| requests and replies a second | 64,000 to 74,000, so about 140,000 packets. At 57,000 a round trip takes 4.2, and at the limit 10 to 34 |
| bytes a second | 178 MB on one connection, and 493 MB to five machines |
| a write of 32 KiB and its sync | 0.15 to 0.29 |

**The hosts took up to 5 cores from single machines, and which ones changed within minutes.** By our own rule of half a core, no run here is quiet.
We put a like load on all machines for 5 s, and gave the leader the one that lost least, then the witnesses and the loads. Such choosing flatters every figure below but those marked "as they came".

## The time taken, and the limit

There were five witnesses, two coordinators and 3 million records, with a tolerance of 5 ms. The build was 396c9060. Each load ran `bench --part --together`, and a range covers the parts.
The 16 direct clients were on four machines. The 25,000 workers were on twelve, in four processes each, with eight more for agents. Each had its own key and link, and shared no check.

| a transfer | served | typical | p99 | the limit | cores taken: leader; witnesses; loads |
|---|---|---|---|---|---|
| direct, at 120,000 | all | 22 to 26 | 31 to 40 | 15 | 0.6; 0.2 to 1.9; 0.1 to 2.2 |
| the same, traced | all | 24 to 26 | 34 to 59 | | 0.3; 0.3 to 4.7; 0.8 to 1.9 |
| the floor | all | 19 to 22 | 28 to 34 | | 0.3 to 0.6; to 3.3; to 1.6 |
| direct, in the burst | 391,500 | 28 to 39 | 49, 54, 328, 4,588 | 16 | 0.4; 0.1 to 1.2; 0 to 1.5 |
| the same, traced | 392,100 | 27 to 36 | 54, 73, 836, 4,522 | | 0.1; 0.4 to 3.5; 0.1 to 1.8 |
| the floor | 399,000 | 23 to 25 | 38, 41, 51, 1,295 | | 0.3; to 0.7; to 0.6 |
| workers, at 120,000 | all | 44 to 58, and 95 | 182 to 307, and 1,966 | 20 | 0.4; 0.1 to 1.3; 0.3 to 3.8; agents 0.3 to 3.2 |
| workers, in the burst | 231,000 | 1,917 to 16,253 | 3,604 to 24,117 | 21 | 1.1; 0.1 to 1.7; 0.2 to 2.8; agents 0.2 to 2.8 |

A transfer is two rounds. A round's **limit** is five hops of 1.2, a sync of 0.2 and half of one to wait for it, and the 0.4 to 0.65 of computing that the other page counts. Half the leader's gap between batches adds 0.45, which makes 7.2 to 7.4, and the bytes of a burst's batch about 0.5.
An agent adds two hops to each round. So direct clients are at 1.6 and 2 times the limit, and workers at 2.5 times at the peak.

The hottest record has a limit of its own. In the burst it gets 75 writes a second, and 82% of them have readers behind them who need a round too. That is 136 rounds a second, or 7.3 ms each.
**So on these machines even a round at its limit would hardly keep up with that record.**

## When the machines had finished

The load arrives for 10 s in each phase. These are the seconds from a phase's start until a part had ended its last job of that phase.

| | half of the parts | 90% | the last |
|---|---|---|---|
| direct, at 120,000 | 10.03 | 10.04 | 10.04 |
| direct, in the burst | 10.45 | 18.65 | 18.65 |
| workers, at 120,000 | 10.22 | 10.48 | 15.44 |
| workers, in the burst | 20.8 | 31.2 | 35.4, and 109,630 of its jobs never started |

And these are the ms from a batch's cut until the machines had taken each step, as medians over the traced run. The third witness completes a certificate.
The fifth was seconds behind, so "the last" is the fourth. The witnesses' clocks were set by taking their quickest proposal to need 0.75 ms, so each hop is uncertain by about 0.3.

| | at 120,000: half | the last | in the burst: half | the last |
|---|---|---|---|---|
| the leader has replayed | 0.35 | | 0.66 | |
| the witnesses have read the proposal | 2.04 | 2.84 | 2.39 | 3.19 |
| begun to replay, once they have enough echoes | 4.42 | 5.39 | 5.65 | 7.42 |
| replayed, synced and signed | 5.80 | 7.50 | 7.25 | 9.51 |
| the leader has read their countersignatures | 6.83 | 8.82 | 8.40 | 11 |
| the clients have read their deliveries | 8.65 | 9.74 | 11 | 13 |

## What a transfer waits for

| direct, both rounds together | at 120,000: typical | p99 to p99.9 | in the burst: typical | p99 to p99.9 |
|---|---|---|---|---|
| at least | 25.1 | 49.3 | 32.1 | 1,000 |
| a worker to start it | 0.4 | 1.9 | 0.6 | 407 |
| a lock | 0.05 | 2.3 | 0.1 | **2,001** |
| its frame, the hop to the leader, and its batch | **6.3** | **12** | **7.1** | 3.8 |
| the hop to a witness | 4.2 | 4.7 | 5.0 | 4.7 |
| the echoes' hop, with the checks beside it | 4.1 | 4.3 | 4.3 | 4.3 |
| replays | 0.8 | 1.0 | 2.8 | 1.7 |
| the disk | 2.5 | 2.7 | 2.6 | 2.6 |
| the hop back to the leader | 2.6 | 3.1 | 2.9 | 2.4 |
| the hop to the client | 3.3 | 6.7 | 4.7 | 4.7 |
| the client's checks, and its caller's wake | 0.8 | **16** | 2.1 | 2.1 |

**The steps with a hop are 82% of a typical transfer, and 75% in the burst.** A hop takes 1.3 to 2.5, not 1: a round waits for the third of five witnesses and the second of four echoes, and each hop wakes idle virtual cores at both ends.

## What the machines were doing

These are cores of 8, for the median machine of each role, from the kernel's counts. Sending is our programs' time in the kernel, and the tunnel is all else that ran. The rest of each machine was idle.

| at 120,000; in the burst | computing | sending | the tunnel | taken by the host | in a write to the disk | MB a second, out | thousand packets, in and out |
|---|---|---|---|---|---|---|---|
| the leader | 1.1; 1.6 | 0.4; 0.3 | 1.4; 1.4 | 0.6; 0.4 | | 71; 188 | 41; 32 |
| a witness | 1.1; 1.4 | 0.6; 0.5 | 1.2; 1.2 | 0.5; 1.0 | 50%; 48% | 6; 14 | 24; 19 |
| a direct load | 1.0; 1.9 | 0.6; 0.5 | 0.7; 0.6 | 1.0; 0.6 | | 15; 40 | 12; 13 |
| an agent | 0.9; 1.5 | 0.5; 0.8 | 1.5; 1.5 | 1.4; 0.8 | | 39; 77 | 75; **120** |
| a machine of workers | 1.7; 2.5 | 0.8; 0.8 | 0.8; 1.2 | 1.2; 0.8 | | 3; 5 | 47; 78 |

No machine was short of cores, so all mostly waited, and for the network.

## Why the last were last

- **The last part is the one with the hottest record,** in every burst, and the next has the second. That is more work in a row, not a slower machine. Its queue takes that part's workers, so its other jobs wait too.
- **The last witness was a slower machine.** In the traced run its host took 3.5 to 4.7 cores, and it was 3 to 8 s behind. It cost the rounds a little, since they then waited for the third of four.
- **The slowest 1% at 120,000** waited at the loads, for a frame or a wake. The p99 was 34 on a load that lost 0.9 cores, and 59 on one whose threads woke up to 10 ms late.

## The answers

1. **The 14 ms were the hosts'.** With machines as they came, the leader's host took 1.4 to 1.8 cores and a bare round trip from it took 5.6. A batch then needed 11 to its certificate, a read 20 to 22 on the quiet loads, and 339,000 of the burst were served.
   With a quiet leader on the same cluster, those were 6.5 to 6.8, 11 to 15, and 376,000, where one load's host took 4 cores.
2. **Workers are stopped by two limits, and packets are the first.** A job is four messages, so the burst needs 182,000 packets a second at each of eight agents, where a machine passes 140,000. At 231,000 grants they passed 120,000 each, and a bare round trip to them took 9.
   With reads that end in `Drop` they passed 149,000, the round trip took 14, and 257,000 grants were served.
   The second limit is the number of workers. 25,000 of them do 364,000 jobs a second only if a job takes under 69 ms. With 24 agents and 24 loads no machine passed over 47,000 packets, but the hosts made a job take about 110, and 212,000 were served.

## Again, with 86cf1420

This build has a cheaper replay, new pacing of frames and cheaper workers. The machines were others, and their hosts took more. These are all the runs.

| a transfer | served | typical | p99 | seconds until half, 90% and all parts had finished | cores taken: leader; witnesses; loads |
|---|---|---|---|---|---|
| direct, at 120,000 | all | 30 to 46 | 65 to 100 | 10.03, 10.04, 10.04 | 1.6; 0.1 to 4.2; 0.2 to 3.1 |
| the same, on machines chosen anew | all | 22 to 34 | 36 to 67 | 10.02, 10.02, 10.02 | 0.9; 0.1 to 4.0; 0.2 to 3.3 |
| the same, traced | all | 25 to 74 | 61 to 223 | 10.13, 10.50, 10.50 | 0.5; 0.1 to 2.8; 0.1 to 4.9 |
| the floor, without its first part | all | 18 to 19 | 29 to 34 | | 0.5 to 0.8; to 1.9; to 1.7 |
| direct, in the burst | 393,700 | 31 to 40 | 83, 85, 991, 4,129 | 11.6, 18.3, 18.3 | 1.0; 0.1 to 4.9; 0 to 1.7 |
| chosen anew | 393,900 | 22, 22, 23, 41 | 39, 40, 56, 3,768 | 10.08, 18.25, 18.25 | 0.2; 0 to 3.6; 0.1 to 2.3 |
| traced | 365,500 | 25 to 1,040 | 49 to 6,226 | 12.9, 20.3, 20.3 | 0.4; 0 to 2.1; 0.2 to 3.8 |
| the floor, without its first part | | 27 to 32 | 59 to 174 | | 0.5 to 1.0; to 4.6; to 2.0 |
| workers, at 120,000 | 118,800 | 67 to 130 | 291 to 446, and three over 680 | 10.3, 16.5, 25.9 | 0.2; 0.5 to 4.7; 0.4 to 4.0; agents to 4.5 |
| workers, in the burst | 186,700 | 3,342 to 20,972 | 6,291 to 27,525 | 25.2, 39.1, 40.9, and not all jobs started | 0.3; 0.5 to 4.7; 0.2 to 3.0; agents to 2.7 |

Our scripts stopped the servers before the traced run's backlog had gone, and before the floor's first part had ended. So those calls failed, and we used no trace.

In the run on machines chosen anew, a batch took 5.6 ms to its certificate at 120,000 and 5.5 in the burst. A witness then had its echoes and began to replay 1.5 ms after the proposal came, had replayed at 2.0 and signed at 2.4.
The leader computed on 1.0 and 1.4 cores, sent on 0.4, and its tunnel took 1.2 and 1.4. A witness's were 0.9 and 1.3, 0.6, and 0.9 and 1.0, and it was in a write for 44% of the time. The last part again had the hottest record.
So **with a quiet leader and quiet loads, the burst costs a typical transfer nothing,** and 22 ms is 1.4 times the limit. The hosts differed too much to say what the changes gained.

## What stands in the way

- **The five hops,** at 75 to 82% of a transfer. Fewer batches, frames or offers [gained nothing](limits-on-separate-machines.md#offers). Only fewer hops in a row would: [votes straight to clients](votes-to-clients.md) save one,
  and a sync that ran beside the [echoes](echo.md) would hide about 1 ms of each round. Both change what a witness's or a leader's signature means, and neither was built.
- **The hottest record,** which needs rounds of 7.3 ms where the quickest were 11. Under held locks it will stay behind on such a network. `Apply` and [early commits](early-commits.md) need no round for each hand-off.
- **A slow leader.** In one run a transfer took 20 to 29 under a leader whose host took 0.1 cores. We killed it, and under a standby whose host took 4.8 it took 133 to 195. Nothing moves the lead away from such a host.
  A leader could resign when its host takes much and a standby is ready. But the hosts changed within minutes, and each change of leader costs about 100 ms, so that needs a rule against taking turns. It was not built.
- **Behind agents, the packets of an agent's machine, and then the number of workers.** The workers' own processes also started their jobs up to 15 ms late at the p99 on quiet hosts.

## What did not help, and wrong guesses

- **We had compared with a floor that had an easier job.** Its `-parts` gave each part a Zipf's law of its own, so with eight parts its hottest record had under a third of the load. That is why it "served all" in [earlier runs](crowds-on-separate-machines.md).
  The floor above draws from one law for all parts, and it too leaves that record 4 to 6 s behind.
- **Keeping the cores awake** with busy loops of the lowest priority cut what the hosts took to a third, and doubled a transfer's time, to 43 to 56.
- **The machines use BBR,** and we suspected its pacing. Reno in turns with it [changed nothing](limits-on-separate-machines.md#eight-shards).
- **Witnesses with 4 cores** had 1.2 threads waiting for a processor while half of the machine was idle, against 0.3 with 8. Their echoes took over twice as long. Give them 8.
