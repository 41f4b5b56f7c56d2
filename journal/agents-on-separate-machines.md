# Workers behind agents, on separate machines

One machine of 32 cores cannot hold the servers, the agents and 25,000 verifying workers at the full rate. So these questions need more machines.

1. Do 25,000 workers, each with its own key, link and checks, get 120,000 grants a second within 10 ms of the p99 that 16 direct clients get there? Do they get all of the burst?
2. Do 100,000?
3. What does it cost the others when one of eight agents is killed at 120,000?
4. Does one shard carry the burst there with 16 direct clients? That is the baseline of the first question.

The smallest cluster for that has five witnesses, two coordinators, eight agents and eight machines for the workers. At about 100 µs a grant in the agent and 140 in the worker, the burst needs 96 cores beside the servers.

## The machines

All 23 were virtual, with 8 cores of AMD family 25. Traffic passes through tunnels, which make an idle round trip 2 ms and take about a core of each busy machine.
**The hosts took up to 4 cores from single machines, in every run.** By our own rule no latency here compares anything. Cores, rates and failures are firmer.

There was one shard with 3 million records, and a new cluster for each run. Each load machine ran one `bench --part`, with 10 s at each rate after 3 s at 60,000. Latency is a transfer's, in ms, and a range covers the parts.
The first part has the hottest record, and is given apart. Workers shared no check. The build was about a15d6ea9, with [the poller](many-links.md).

| load | at 120,000: served | p50 | p99; the first part's | thousands served of 400 | cores taken from the leader |
|---|---|---|---|---|---|
| 16 direct clients | all | 28 to 41 | 52 to 74; 55 | 385 | 0.3, 0.0 |
| the same | all | 35 to 39 | 70 to 84; 109 | 372 | 1.8, 1.9 |
| 25,000 workers, 2 processes a machine | 118,000 | 41 to 664 | 160 to 1,442; 2,720 | 210 | 0.1, 0.1 |
| 8 processes, agents on three threads | 115,000 | 53 to 639 | 291 to 942; 8,520 | | 1.6 |
| 8 processes, without the poller | all | 43 to 74 | 108 to 295; 2,556 | | 0.4 |
| an agent beside the workers on each of 16 machines | 118,000 | 88 to 141 | 213 to 1,425; 7,274 | 197 | 3.7, 3.6 |
| 100,000 workers, 8 processes a machine | 119,000 | 98 to 168 | 606 to 1,671; 10,486 | | 2.9 |

No run had a wrong answer, and the books balanced in each. With 100,000 workers, 48 releases failed because their agents had been silent for over a second. 45 of those were at the agent whose host took 3.8 cores.

## The answers

1. **25,000 workers get the peak's rate, and miss both targets.** In the burst the parts stopped at about 30,000 grants a second each, with cores to spare on every machine. We take that for the tunnels, at 55,000 small packets a second each way, but did not prove it.
2. **100,000 workers get it too.** An agent with 12,500 links took 1.6 to 1.8 cores, against 1.5 with 3,125.
3. **Killing an agent failed 1,142 calls,** and every part kept its rate in each second, but for the first. The 745 whose text the report kept all name that agent.
   Each second's p99 rose from about 230 to 300–400 at the kill, so most of its 3,125 workers were served again within that. Jobs that needed its records ended up to 4.5 s late. The first part's hottest record had not caught up when the run ended.
4. **One shard carries 93 to 96% of the burst,** and its servers use under two cores each. All that is missing is in the parts with the three hottest records, which a round of 14 ms cannot pass on fast enough. The other parts got all of theirs, with a p99 of 83 to 229 ms.

**A hop costs a hot record its capacity.** The hottest account is held about 45 times a second at the peak, by a writer or a group of readers. It passes on once in a round and a trip to the worker and back.
With rounds of 14 ms that is near its limit, and the hop takes it over: see the first part's p99. So keep agents as near to their workers as can be.

## A second cluster

We borrowed new machines 25 minutes later, in the hope of quiet hosts. They took up to 4.6 cores, and 2.6 from the leader, so we gave them back after one run.
One part missed its start. The other seven got all of their peak, with a p99 of 168 to 2,130 ms, and 18,000 to 30,000 each in the burst. One agent did only a third of the others' work, and we did not find why.
**The targets on separate machines are still to be judged on quiet ones.**
