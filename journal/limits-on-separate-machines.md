# Limits on separate machines

These runs used [the machines of the main job's table](where-the-time-goes-on-separate-machines.md), whose hosts took up to 5 cores from single ones. The questions were:

1. Do eight shards carry 3 million grants a second on 30 million records, with a p99 of 100 ms? If not, what is full?
2. Does a round get shorter with Reno, or with fewer batches or frames?
3. Do 100,000 workers get the peak?
4. What does each fault cost at the full load, and for how long? That includes every node being killed with 30 million records in one shard, which needs seven machines of 32 GiB.
5. What does a real hour of the main job's log cost [the archive and the book](the-book.md)? That has seven machines of its own.

Each figure is one run, and these are all the runs but the hour's. None had a wrong answer. A latency is a transfer's in ms, at the median part.

## Eight shards

There were 40 witnesses with 4 cores, and 8 coordinators and 24 loads with 8, on `growth-even.json` with 250,000 workers. The build was bc833239.

| clients | offered | served | p50 | p99 | frames a second at a leader | a batch's wait for its replay |
|---|---|---|---|---|---|---|
| 160 | 600,000 | all | 90 | 352 | 15,000 | 8 |
| | 2,000,000 | 1,389,000 | 1,600 | 4,000 | 8,000 | 43 |
| | 3,000,000 | 1,255,000 | 11,000 | 16,500 | 8,700 | 32 |
| 24 | 1,000,000 | all | 48 | 130 | 4,800 | 6 |
| | 2,000,000 | 1,755,000 | 530 | | 2,600 | 18 |

**The target is missed, and the witnesses' one replay thread is what is full.** It took 3 to 7 ms for a batch of about 1,700 grants, and 13 of the 40 witnesses fell over a second behind.
Three million need under 2.7 µs a grant from the third quickest witness of every shard, since each worker soon waits for the slowest shard.
Seven transfers in eight cross shards, and take no express steps: the general steps were 40% of a replay, for a tenth of the jobs.

Below that peak, frames are the cost. "Time four levers in turns on separate machines" switched these every 2 s at 800,000 grants a second with 160 clients. Each figure is the p50 of one turn.

| | |
|---|---|
| as it was | 120, 117, 132, 130 |
| **a session sends at most two frames in a round** | 103, 96, 96, 111 |
| each session paces itself as if it were its client's only one | 146, 144, 143, 164 |
| batches 2 ms apart | 113, 125, 115, 129 |
| Reno in place of BBR | 110, 120, 118, 132 |

Clients in a crowd now send fewer frames, and the replay is cheaper. How far do eight shards get with that, and with witnesses of 8 cores? Do the spares now stay at rest?

| e1f2cfd2: clients | offered | served | p50 | p99 | frames a second at a leader | a batch's wait for its replay |
|---|---|---|---|---|---|---|
| 160 | 600,000 | all | 77 | 230 | 13,000 | 3.8 |
| | 2,000,000 | 1,937,000 | 100 | 215 | 11,000 | 6.3 |
| | 3,000,000 | 2,307,000 | 1,000 | 3,400 | 9,500 | 11 |
| 24 | 1,000,000 | all | 37 | 67 | 6,300 | 3.4 |
| | 2,000,000 | 1,972,000 | 50 | 172 | 5,000 | 5.0 |
| | 3,000,000 | 2,246,000 | 1,500 | | 3,100 | 9.0 |

The best seconds had 2.59 million with 160 clients, and 2.84 million with 24. The hosts took 0 to 2.7 cores from the leaders, and up to 5 from witnesses and loads. **The target is still missed.**
The machines, the witnesses' cores and the build all changed, so this does not say what each gained.
At 3 million the median shard had room, with its witnesses' replay busy for under 60% of the time. Our reading is that all workers wait for whichever shard is slowest at that moment. 250,000 of them need jobs of under 91 ms.

## Workers

| behind eight agents, at 120,000 | served | p50 | p99 | |
|---|---|---|---|---|
| 100,000 workers on 24 machines, and agents with 4 cores | 115,000 | 105 | 590 | 440 calls failed, on a load that lost 5.5 cores and took its agents for silent. A full agent refused one part's last reading of the books. |
| 25,000, before an agent is killed | 118,000 | 100 | 1,100 | The hosts took 5 cores from two agents. |
| the 10 s after that | 114,000 | 64 | 3,600 | 183 calls failed. The rate stayed over 109,000 in every second, and the median part's p99 was as before after 1 s. |
| the same with 86cf1420, before | all | 60 | 297 | The hosts took up to 5 cores from the loads. |
| after | all | 50 | 270 | 538 calls failed. No second had under 117,000. The median part's p99 went from 105 to 218 for one second, and to 1,376 for one more after the dead agent's lease. |

The first of those clusters was too disturbed to show what the kill costs in latency. Before it, an honest leader lost its epoch: that was [a bug in the offers](bugs/short-offer-behind-long-blames-leader.md).

Two more runs never began. The benchmark's loading asked the agents for more than one key's share, and took their refusal for a failure. It now waits.

## Faults

These had one shard and 16 direct clients, on 396c9060. No call failed in them.

| fault | longest gap | the p99 is normal | target |
|---|---|---|---|
| the leader is killed in the middle of the burst | 94 ms | after 1 s, in which it was 167 | 500 ms: met |
| two witnesses miss the burst, and a third hangs 8 s after their return | 65 ms | when the burst's backlog had gone, 12 s after it | 250 ms: met |
| a witness that runs for 100 ms of every 400 is needed, after 8 s of that | 3.1 s | never: 85,000 of 120,000 are served | 250 ms: missed |

The slow witness had no time to spare. In a profile its core ran for all the time that it was given, and 83% of that was the replay of fetched log, which is already done in bulk.
Its pauses of 300 ms are themselves over the target. And once each round waits for them, 25,000 workers cannot do 120,000 a second.

Without two witnesses the burst fell to 311,000, since every round then waited for one whose host took 3 cores.

With eight shards and 30 million records, every node was killed after 12 s at 1.75 million, and started 2 s later. The first grants came after 5 s, and the load's rate after 14. 870 holders lost their locks.
That found [a bug in the calling of spares](spares-after-an-outage.md): they were called 48 times. With that mended they were called 11 times, and no coordinator grew over 6.6 GiB.
But that run had carried 2.2 million a second before the kill, and its shards had leaders only after 8 to 23 s. **That misses the 20 s.** In the last shard three witnesses had replayed after 15 s, and its standby then borrowed the state for 7, on a host that took 4 cores. 1,877 holders lost their locks.

**One shard of 30 million does not fit these machines.** Their disks had 24 GB free, and the shard was full at about 18 million, as [its sizing](../docs/sizing.md#disk) says. With 15 million, on bc932b5d, service came 11.8 s after the start.
The three quickest witnesses loaded for 5.1 to 7.4 s, and then replayed for 0.8 to 4.0. Twice the records would make that about 19 s, by arithmetic. But that burst was only half served, since the leader's host took 4 cores, so there was less to replay.
The other two witnesses had fallen behind in the import, and were ready after 34 and 58 s.

A second run, on 86cf1420 and after a whole burst, took **27.8 s.** The witnesses loaded in 4.6 to 5.4 s, and three had replayed after 10.
But the standby had been killed in the middle of its first checkpoint, during which it writes no supplement. It came back with a state from early in the import, and borrowed the shard from the witnesses for 17.4 s. So the standby's disk decides such a start.

**A slow leader stays.** In that run a transfer took 64 at 120,000, while the standby's host took nothing. The witnesses replace a leader that is silent or holds writes back, but not one that is slow at everything. [Another run](where-the-time-goes-on-separate-machines.md#what-stands-in-the-way) shows what that costs.

## Offers

The leader took in 25 MB a second at the peak and 61 to 77 in the burst, of which its clients' frames are only 12 and 25. The rest is the witnesses' offers of those frames, since a hop is longer than their grace. Do they lengthen the round?

"Time later and smaller offers too" took turns of 2 s with one shard, 16 clients and Zipf 0.3. Each figure is the p50 of one turn. The hosts took up to 2.5 cores.

| | at 120,000 | at 350,000 | MB a second into the leader, at 120,000 |
|---|---|---|---|
| as it is | 31, 32, 18, 19 | 29, 73, 38, 42 | 21 |
| the grace is the whole tolerance | 36, 29, 22, 18 | 27, 162, 33, 31 | 12 |
| every offer is only a name | 43, 24, 21, 20 | 31, 259, 29, 31 | 13 |
| batches 2 ms apart | 44, 20, 19, 20 | 39, 264, 28, 33 | 20 |
| at most four frames in a round | 40, 22, 18, 21 | 39, 48, 33, 33 | 22 |
| Reno | 33, 20, 19, 21 | 43, 38, 40, 29 | 23 |

**No lever shows beside the hosts' noise,** and in the quiet turns the product as it is was the quickest. The first two would also give a cheat more time, so we kept neither.

## A bad network at the peak

The bug in the offers needed a load and real links together. What else does? One long run at 120,000 meets lost packets, jitter, a thin link and slow disks in turn.

It had two loads, machines as they came, and 873de42e. Each condition lasted 12 s. The first part fell behind on its hottest record, so the rate is the second's, of 60,000.

| | a batch's ms to its certificate | thousands served | cores taken from the leader |
|---|---|---|---|
| none, at the quietest | 8.7 | 60 | 1.2 |
| two witnesses lose 2% of what they send | 13 | 60 | 2.6 |
| the coordinators lose 1% | 13 | 60 | 2.0 |
| **none** | **35** | 53 | **4.8** |
| the loads lose 1% | 35 | 50 | 4.8 |
| all have 3 ms of jitter, and 2% of packets out of order | 29 | 71, with the backlog | 3.6 |
| the coordinators have 400 Mbit/s, where the leader would send 550 | 25 | 61 | 2.5 |
| three witnesses' disks do 600 operations a second | 26 | 60 | 2.7 |
| three witnesses have 100 Mbit/s | 20 | 60 | 1.5 |
| the first load is cut off from the leader | 13 | 60, and 51 for that load | 2.9 |

No call failed, no evidence was made, and the epoch never changed. The longest gap was 0.9 s, for the load that was cut off, and otherwise 117 ms. **Nothing that we did cost as much as the leader's own host,** while the standby's took under 0.7 cores throughout.
