# Trying a standby in place of a slow leader

## The problem

[On separate machines](where-the-time-goes-on-separate-machines.md#what-stands-in-the-way) a transfer took 133 to 195 ms under a leader whose host took half of its cores, and 20 to 29 under the other coordinator.
Nothing moved the lead. And a leader that [held writes and feigned distance](bugs/late-writes-keep-the-lead.md) kept it too.

A rule must not go by slow rounds alone. Slow links, slow witnesses and overload make those too, and a change of leader then only adds to them. [One that took a thin link for a fault](places-beyond-the-window.md) cost 52 failovers in a minute.

## Where the time goes

We took the leader's cores away on one quiet machine of 32, in three ways: a busy loop on each core, a real-time loop that has each core for half of the time in random slices, and SIGSTOP for half of the time.
The leader and the standby had four cores each. There were 16 clients, 500,000 records with Zipf 0.3, and 120,000 grants a second. Each row is four seconds of one run, and the host took under 0.05 cores.

| the leader's host | a transfer's p50, ms | its p99 | cores that the leader used | of its threads' ready time, spent waiting for a core | its heartbeat is late by, ms |
|---|---|---|---|---|---|
| sound: the limit here | 8 | 10 to 13 | 2.4 | 8 to 17% | 0.1 |
| a busy loop on each core | 20 to 22 | 33 to 63 | 1.0 | 61 to 65% | 0.7 to 1.2 |
| two | 25 to 30 | 44 to 79 | 0.8 | 73% | 0.9 to 1.1 |
| slices of 1 ms | 16 to 18 | 29 to 36 | 1.3 | 63% | 0.5 |
| slices of 4 ms | 15 to 18 | 35 to 41 | 1.2 | 64% | 0.3 to 1.1 |
| slices of 15 ms | 12 to 20 | 44 to 87 | 1.3 | 56 to 69% | 0.7 to 1.6 |
| stopped for 2 ms of 4 | 16 | 23 to 32 | 1.4 | 32% | 1.0 |
| for 5 of 10 | 20 to 23 | 31 to 36 | 1.2 | 34% | 1.1 |
| for 50 of 100 | 30 to 33 | 75 to 79 | 0.9 | 38% | 14 |
| *sound, with two cores at 400,000* | 16 to 20 | 29 to 46 | 1.9 | 50% | 0.3 |
| *sound, with 2,000 clients at 80,000* | 63 to 90 | 105 to 598 | 4.8 | 17 to 26% | 0.5 to 1.3 |
| *the standby of all these, on a sound host* | | | 0.2 to 0.8 | 30 to 55% | 0.4 to 3.0 |

The leader is not short of computing: it serves the whole load with half of the time. The added time is waiting for a core, at each of the many steps by which a round passes through the leader.
The slowest transfers are those that meet the longest slices. About 1 ms at a wake-up adds 12 ms to a transfer of two rounds, which is where the rule's eight wake-ups a round come from, roughly.

## What shows a slow host

| sign | why not |
|---|---|
| Slow rounds, as witnesses see them | They cannot tell the host from the leader's links or its load, and a standby has no rounds to compare. Not built. |
| Uneven heartbeats, as witnesses see them | A link that stalls looks the same. Not built. |
| The time from a proposal to its header, against the witness's own replay | It misses stops that fall between batches. On a busy machine a batch took 0.5 to 4.6 ms on the same cores without our fault, and 1.0 to 1.4 with stops of 5 or 50 ms. |
| How late the coordinator's own heartbeat is | Our first choice, since it needs no system call. The table shows that it is useless. Go's timers are up to a millisecond late in a process with little to do, and a standby replays in its turn. |
| The kernel's count of time spent waiting for a core | A sound standby has 40%, and a stopped leader less. It also needs a second count for a hypervisor's share, and Linux. |
| How late a thread wakes from a **nap** in the kernel | It sees neither links nor the core's long turns, and a stop gave 1 to 8 ms against 0.1. But the kernel lets a sleeper pass a busy loop, which gave only 0.1 to 1.3. With naps alone, the lead stayed for all 7 s under slices of 1 ms, and on a noisy machine under busy loops. |
| **The worse of a nap, and the kernel's count times the share of the cores that others took** | We built this. Each covers what the other misses. The second factor takes a sound standby's 40% to next to nothing. |

A coordinator whose own load fills its cores also wakes late, and would on any host. So each nap at first counted only for the share of the cores that the process left unused.
[That was too little](bugs/own-load-makes-equal-hosts-take-turns.md), and it now counts for the share of their work that others did. The figures below are from before then, and a stop by signals now moves nothing.

Only the coordinator can measure these, so it needs two fields in its heartbeat, and rules 6. We had wanted a rule without them, and found none that leaves slow links alone.

## The rule

[The manual](../docs/epochs.md#a-slow-leader) states it, and `models/relief` shows that each of ten conditions is needed. It ends in an ordinary pre-vote, so safety, locks, places and evidence are as in any failover.

The second field answers the witness's status, which gives a round trip to each coordinator. The shortest keeps the lead from going to a far standby for the sake of a millisecond.
The longest tells a leader that feigns distance from links that are slow for all.

## Wrong guesses

- **Naps of up to 16 ms** begin at a heartbeat, and the first heartbeat after a stop comes at once. So a host that stopped the process for 15 ms of every 30 hardly ever met one. The simulator showed that. Naps now last up to 30 ms.
  With the short ones, two equally starved coordinators also differed enough for a trial in 1 seed of 2. With the long ones that was 0 of 36 runs of 30 s.
- **A decaying mean** took 1.5 s to forget 300 ms of trouble, so the trouble passed for lasting. It is now the plain mean of 32 heartbeats.
- **The rest belongs to the witness,** and not to the coordinator that was relieved. Otherwise a lying witness could name the old leader in its pre-vote, win the tie, and repeat that every 1.5 s with one honest witness's help.

## What a liar gains

| who | can | cannot |
|---|---|---|
| the leader | say that it is slow and lose the lead, as it could by stopping; or say that it is sound and stay, as before | shed a record or an open offer, which outlast epochs |
| a standby | say that it is quick, and be tried in place of a leader that is slow; if it then never leads, the shard stalls once and it is blamed | take the lead from a sound leader, or as a convict |
| a client | earn a leader on slow links a record, as before, which now moves the lead if a standby is much nearer | make a host look slow by load |
| a minority of witnesses | use up the trial of an honest one that wants it | begin a trial |

All of them together get one trial a minute, and then half as many, down to one an hour.


## The result

The same load and machine, with one run for each row. The host took under 0.1 cores. The fault begins with the first second.

| the leader's host | a transfer's p50 before, ms | in seconds 1 to 6 | its p99 in seconds 4 to 6 | longest gap, ms | lateness of the leader, and the standby, ms |
|---|---|---|---|---|---|
| a busy loop on each core | 8 | 24, 20, 8, 8, 8, 8 | 11 to 18 | 23 | 1.1 to 2.2; 0.1 |
| the same with eight cores each | 9 | 22, 19, 9, 10, 9, 9 | 13 to 18 | 29 | 1.1 to 1.7; 0.1 |
| slices of 1 ms | 8 | 17, 15, 9, 9, 8, 9 | 12 to 13 | 14 | 0.8 to 1.0; 0.1 |
| of 4 ms | 8 | 16, 11, 8, 8, 7, 8 | 11 | 15 | 1.1 to 2.0; 0.1 |
| of 15 ms | 8 | 17, 10, 7, 7, 7, 7 | 10 to 11 | 46 | 1.1 to 2.1; 0.1 |
| stopped for 5 ms of 10 | 8 | 21, 16, 7, 7, 7, 8 | 10 | 9 | 6 to 8; 0.1 |
| a busy loop on each, at 5,000 grants a second | 6 | 12, 10, 7, 6, 7 | 8 to 9 | 15 | 1.3 to 1.6; 0.1 |

Each took one epoch, and no call failed. The target was 1.5 times normal after 3 s. These took none:

| | lateness of the leader, and the standby, ms |
|---|---|
| both hosts have busy loops for 5 s, and then slices of 4 ms for 5 | 1.2 to 1.9; 0.8 to 2.4 |
| sound, with two cores each at 400,000 | 0.3 to 0.8; 0.2 to 0.4 |
| sound, with 2,000 clients | 0.1 to 0.2; 0.1 to 0.2 |
| all nodes share 32 cores, at 400,000 | 0.1 to 0.2; 0.3 to 0.5 |

With naps alone, all the end-to-end tests ran under the race detector on four crowded cores. No trial was due in them, and one cluster came half of the way.

**Cost.** A coordinator that is not idle wakes up to 50 more times a second, and reads the kernel's counts four times. A heartbeat has 16 more bytes.

## What stands in the way

- **A real hypervisor was not staged.** The first figures came from one. Two early runs here had one that took 2 to 5 cores from all nodes alike, and naps rose from 0.1 ms to between 0.2 and 0.7 on both coordinators.
- **A second slow host within the rest** is borne until the rest ends, which is a minute at first.
- **The standby's distance from the clients is not known.** We take its distance from the witnesses for it. A trial is [undone](bugs/trial-strands-the-lead-on-a-worse-standby.md) only if the new leader's links to the witnesses prove slow.
- **A host that is slow in another way,** such as a processor at half of its clock rate, or a quota that the leader's own load uses up, may not show. Nor does a leader that is slow on purpose and says that its host is sound.

## In the simulator

300 random runs passed. In 150 more every leader said that it was slow, and the rest was cut to a second. No check of safety failed there, and four runs failed only because epochs never stopped changing.

One older test changed. "leader starved" in `TestBadWeatherIsNotTakenForAStoppedLeader` forbade the very move that is now wanted, so its standby now says that it is late too.
At a second reader's request the original case stays as `TestAStarvedLeaderBesideASoundStandbyCostsOnlyItsTrial`, which allows one epoch.
