# The main job and crowds on separate machines

One machine of 32 cores left two questions that it cannot answer.

1. The burst is [short of processors](short-of-processors.md) when seven nodes and the load share a machine. Is it carried when each has its own, and how far is it then from the floor?
2. 25,000 separate clients need more than 32 cores for their own signatures and checks, and reached 18,400 grants a second. With machines for them, which role limits gateways, and what do faults cost?

## The machines

They were virtual, with 8 cores each: five witnesses, two coordinators, and two or eight for the load. Traffic passes through tunnels, which make an idle round trip 2 ms and carry
about 250 MB a second from each machine. **The hosts took up to 3.7 cores from single machines,** so the latencies are rough, and the bytes and cores are the firmer figures.
There was one shard with 3 million records and a tolerance of 5 ms. Each load ran `bench --part`, and a range covers the parts. Latency is a transfer's, in ms.

## With every frame signed

These are all the runs of "Write down what only separate machines can answer", one each. None had a failed call or a wrong answer. Each load's machine also ran its gateway.

| load | offered | served | p50 | p99 | the leader's cores | its bytes a grant |
|---|---|---|---|---|---|---|
| the floor | 120,000 | all | 13 to 15 | 24 to 64 | | |
| | 400,000 | all | 17 to 22 | 29 to 114 | | |
| 16 clients | 120,000 | all | 24 to 27 | 57 to 58 | 1.5 | 730 |
| | 400,000 | 383,000 | 52 to 56 | 260 to 1,343 | 2.0 | 640 |
| 2,000 through 8 gateways | 120,000 | about all | 101 to 129 | 235 to 5,570 | 3.8 | 1,750 |
| | 250,000 | 192,000 | 720 to 6,553 | 1,024 to 15,335 | 3.9 | 1,300 |
| 25,000 through 8 gateways | 20,000 | all | 39 to 68 | 80 to 188 | 2.5 | 3,700 |
| | 60,000 | about all | 115 to 219 | 270 to 1,425 | 4.5 | 3,250 |
| | 120,000 | 74,000 | 1,359 to 5,046 | 2,719 to 12,320 | 5.3 | 3,300 |

**Each load that fell short had filled the leader's link,** at 244 to 257 MB a second. We had expected signatures to stop the crowds. They took 58% of the leader's time, but it had cores to spare.
So unsigned frames must above all be small.

With 25,000 clients at 40,000 grants a second, and two gateways on each machine, we then made these faults in one run:

| fault | longest gap | p99 |
|---|---|---|
| none | 112 | 372 to 1,228 |
| the leader is killed | 206 | 540 to 876 |
| a gateway is killed | 72 | 130 to 1,245 |
| each witness is restarted, 14 s apart | 380 | 1,245 to 6,815 |

No call failed and no lock was lost. But the honest leader lost five epochs during the five restarts, and took the lead again each time.

## With unsigned frames

Locks and releases then lost their signatures, and the leader stopped sending the witnesses bundles that they have from the gateways. Does that lift the limit, and what is the next?

These are all the runs of "Ask what limits crowds once the leader leaves bundles out", in order, on one new cluster. One load's machine was slow throughout, and gives the worst figures at 20,000 and 60,000.

| load | offered | served | p50 | p99 | the leader's cores | its bytes a grant |
|---|---|---|---|---|---|---|
| 25,000 through 8 gateways | 20,000 | all | 20 to 58 | 82 to 231 | 2.0 | 2,050 |
| | 60,000 | all | 26 to 111 | 53 to 442 | 2.5 | 1,750 |
| | 120,000 | 79,000 | 1,916 to 3,112 | 3,276 to 8,323 | 2.6 | 1,100 |
| 2,000 through 8 gateways | 120,000 | about all | 67 to 104 | 131 to 2,654 | 2.3 | 730 |
| | 300,000 | 208,000 | 1,146 to 6,488 | 2,981 to 16,252 | 2.7 | 480 |
| 25,000 again, with the same keys | 70,000 to 100,000 | about 53,000 | seconds | seconds | 2.4 | 1,000 |

The link no longer limits, and the latency below the peak fell to a quarter. **But the peak hardly moved.** The replay's thread had been close behind: it takes about 5 µs for each frame of a crowd, much of it waiting for memory.
In the last run a fifth of the replay went on the keys' quotas, which cost nothing visible in the first. No call failed, but 250,000 of that run's jobs never started.

## Eight shards

A transfer now [asks all its shards at once](../docs/shards.md). Eight shards with 2 million grants a second need about 300 cores. Do they hold that rate with even keys, at a p99 under 150 ms?

There were 40 witnesses with 4 cores, and 8 coordinators and 16 loads with 8. These are both runs of `growth-even.json`, on "Ask whether eight shards hold two million grants a second". The first had a phase added.
A latency is that of the median part, with the range over all 16. No call failed, and every answer was right.

| run | offered | served | p50 | p99 |
|---|---|---|---|---|
| first | 600,000 | 594,000 | 69 (50 to 178) | 127 (81 to 319) |
| | 1,500,000 | 1,472,000 | 103 (78 to 794) | 189 (163 to 1,802) |
| | 2,000,000 | 1,886,000 | 141 (115 to 5,373) | 364 (311 to 8,192) |
| second | 600,000 | 595,000 | 72 (53 to 180) | 120 (94 to 327) |
| | 2,000,000 | 1,913,000 | 129 (106 to 3,407) | 230 (208 to 5,767) |

**The target is missed,** though by far less than [the first release's](scaling-out.md) 1.5 million at 5 s. The parts that fell seconds behind were on the load machines that lost 1.8 to 3.5 cores to their hosts.
No server was short of anything: a leader used 2.6 cores and sent 110 MB a second, and a witness used 1.4 cores. What is left is waiting. A frame reached its batch after 10 to 12 ms, and the batch its certificate after 12 to 15 more.
A read is now about as slow as a transfer, so crossing shards is no longer the cost.

## With named frames and a cheaper replay

Batches now [name the frames that witnesses have](thin-links.md), and a crowd's replay costs a quarter less. Is the burst carried now, how far do crowds get, and can 100,000 clients stay connected?

These are all the crowds' runs of "Ask how far named frames and a cheaper replay reach", one each. **These machines had older processors,** so the rows say nothing of what the changes gained.
A latency is the median part's, with the range over all eight. Two shards shared the same seven machines.

| load | offered | served | p50 | p99 |
|---|---|---|---|---|
| 25,000 clients | 60,000 | all | 37 | 602 (589 to 671) |
| | 90,000 | 80,000 | 704 | 1,368 (843 to 7,864) |
| | 120,000 | 77,000 | 3,883 | 5,177 (4,194 to 15,728) |
| 2,000 clients, two shards | 120,000 | 119,000 | 61 | 276 (178 to 540) |
| | 250,000 | 211,000 | 651 | 1,957 (671 to 16,777) |
| | 400,000 | 173,000 | 9,175 | 16,056 (9,306 to 20,971) |
| 25,000 clients, two shards | 60,000 | 51,000 | 171 | 3,063 (1,884 to 7,798) |
| | 120,000 | 102,000 | 1,310 | 3,915 (1,277 to 12,189) |
| 100,000 clients and 10 million records, with locks held for 690 ms of that time | 40,000 | 39,000 | 741 | 966 (925 to 1,081) |

Every answer was right. The 100,000 clients had no failed call, and a p99 of 182 to 299 ms to the grant. **Every target for crowds is missed.** With 25,000 clients on two shards, five holders lost their locks, on two machines that fell 5 s behind at the start.
A second shard nearly doubled the gateways' processor time, and added over half to the clients'.

## The main job, and power losses

Nine machines are enough for the last two questions. What has the main job gained since 0.3.0? And does a log with [one sync](one-sync.md) lose anything when disks really drop their unsynced writes, at the full load?

These are all the runs of "Ask what the main job has gained on separate machines", in order, with 10 s at each rate, or 8 for the floor. Pairs are the two loads'. **The leader's host took 1.3 to 2.9 of its cores throughout,** and the floor was twice as slow as on the first cluster.

| | p50 at 120,000 | p99 | thousands served of 400 | p99 there |
|---|---|---|---|---|
| this version | 40, 43 | 82, 83 | 360 | 3,112, 901 |
| the floor | 24, 23 | 39, 37 | all | 302, 83 |
| this version | 31, 31 | 52, 51 | 387 | 1,949, 282 |
| the floor | 32, 32 | 57, 54 | all | 92, 99 |
| this version | 34, 34 | 68, 78 | 371 | 2,719, 679 |
| the floor | 32, 33 | 64, 68 | all | 136, 111 |
| 0.3.0 | 36, 39 | 75, 100 | 326 | 4,456, 2,195 |
| this version | 38, 39 | 131, 128 | 361 | 3,342, 647 |
| 0.3.0 | 43, 44 | 83, 80 | 319 | 5,046, 1,916 |
| this version | 51, 51 | 108, 100 | 290 | 6,553, 2,588 |
| 0.3.0 | 40, 37 | 78, 70 | 332 | 5,373, 729 |
| this version | 46, 40 | 88, 75 | 377 | 2,719, 122 |

The leader sent 460 to 530 bytes a grant at 120,000 and 380 to 440 in the burst, where 0.3.0 sent 680 and 630. So its link no longer limits. **The burst is still not carried, and at 120,000 this version was slower than 0.3.0 in all three pairs.**
Its rate followed what the host took from the leader. That may explain the pairs too, but so may the rules for thin links, which could take such a leader for a full link. The next section tells the two apart.

For the faults, `drill faults --profile` offered 120,000 grants a second to two shards with a million records for 150 s. One witness and one coordinator lost power, and all five witnesses did three times, once with one disk emptied.
There were two partitions of 6 s, of which one went one way. **It passed:** 16,454,729 grants and 2,279,620 commits, with no violation, failed call or lost lock. The longest gap was 2.7 s.

A first try did not get so far. We had copied the nodes' files into place less than a minute before the power cut, without a sync, and `cluster.json` came back empty. The guide to deploying now has that step.

## Which rule slows the round between machines

On one machine a trip takes no time, so none of the rules that react to slow links is ever at work. Which of them, if any, made this version slower than 0.3.0 above? Nine machines are enough.

Runs that are a minute apart differ twofold on these hosts. So a trial build switched one rule off at a time, every 5 s by the clock, inside one long run at 120,000 grants a second.
The first run was void: the loads' hosts took 5 of their 8 cores, and it fell 20 s behind. We then moved the loads to the machines of two witnesses. Each figure is the p50 of one such 5 s.

| switched off | second run | third run |
|---|---|---|
| nothing | 34, 34, 32 | 32, 21, 18, 17, 17, 18 |
| holding batches back from a full link | 28, 28, 26 | 31, 22, 20, 19, 17, 19 |
| pacing by the time in queues | 30, 28, 28 | 29, 20, 21, 17, 17, 18 |
| both | | 31, 26, 20, 18, 16, 20 |
| the limit on batches in flight | 32, 34, 31 | |
| naming relayed frames | 30, 29, 30 | |
| closing a client's window before 250 ms | 30, 29, 29 | |
| all five | 35, 33, 36 | |

**None of them costs anything that we can see.** The second run seemed to accuse two rules, and the third, in another order, cleared them. Fewer frames in a round changed nothing, and fewer batches raised the p99 from 58 to 70 ms.

Three more pairs gave p99s of 38, 42 and 40 ms from one load, where 0.3.0 gave 78, 38 and 42. From the other they were 51, 72 and 78, against 78, 58 and 65. Wherever a pair differs by over a tenth, the slower run is the one whose load lost more to its host.
So the two versions are alike here, and the earlier three pairs were most likely chance. At the hosts' quietest, this version's p99 was 25 to 30 ms.

## The independent check

Only separate machines can really lose power. On "Journal what light tickets gain, and what is left", the [independent recorder](independent-check.md) ran for 155 s beside 120,000 grants a second, on two shards with 3 million records.
A witness and a coordinator each lost power, there were two partitions of 6 s, all seven nodes lost power, and a witness came back empty.

**Every rule held** over the recorder's 62,656 calls and 20,871 commits. Of its calls, 1,502 had an unknown outcome and six reported a lost lock, but none of its 30 long holders lost one. The load had no failed call or wrong answer.
Grants stopped for 9.6 s when all lost power, of which about 5 s passed before we started the nodes. No other gap passed 235 ms.
Only the recorder's verdict came back from its machine. So we did not verify its saved proofs, read the witnesses' evidence, or see when those six locks were lost.

**The floor's rows on this page are of an easier job.** Each of its parts drew from a Zipf's law of its own, so its hottest record was cooler than ours. [A later run](where-the-time-goes-on-separate-machines.md#what-did-not-help-and-wrong-guesses) drew from one law.
