# An overload's first half second, a light load that failed, and late commits

## The problem

`TestOverloadKeepsItsGoodputAndEnds` served 216% of its fixed peak, so it hardly overloaded. Yet it had failed once, with 98.6% of a light load served where it wants 99.
And the test of an overload's first moments asked for only 55% of the peak, where the target is 85.

The figures below are from the simulator, whose thin links set the capacity. The commits "Try earlier refusals, fewer frames and fewer copies in an overload" and "Try the overload's new rules one by one" have the switches.

## The light load

The test's old peak was what 1,000 patient workers got. With 2,000, 4,000 and 8,000 of them the same links carry 20,000, 31,000 and 44,000 jobs a second, since fuller frames cost less. The test now offers three times the last.

So why did a tenth of that ever fail? We guessed at too many small frames, and spaced them by the queue in three ways. That helped little. The cause was copies.
A write is relayed to the witnesses with all unanswered frames before it, and the leader has sent those too. A rule already relayed each frame at once, so that the leader need not, but only in a session whose window was full. A light load gets there only by failing.
The rule now also holds behind any lasting queue, if a write is more likely than not within a round.

| 16 clients on links of 200 KB a second, 4,400 jobs a second, four seeds | served in the first half second | in the next two |
|---|---|---|
| as it was | 83 to 96% | 96 to 100% |
| **with the wider rule** | 85 to 99% | 98 to 100%, and all in seven of eight |
| that, and three frames in twice the time that one queues | 100% | 100% |

The last row was not kept. It served less in an overload's first second, and would slow every client behind a short queue.
A form without the full window's case lost a tenth in an overload of locks, whose queues are kept too short to last. A crowd is left out, since [relays are its limit](crowd-frames.md#what-stands-in-the-way).

## The first half second

Refusals began when the oldest unsent call had under two rounds left, which at three times the peak is after about 180 ms. Until then writes passed the reads, so all of them were sent, and they cost the most.

- **The newest call shows it sooner.** Its wait is the line's length, in windows, times the round.
- **Only 64 writes pass earlier reads.** That many are promised, so that a leader cannot keep writes in their client. The rest had passed for no reason.

| share of the peak in the first half second | 4 clients, 3,000 records | 16 clients, writes of 400 bytes |
|---|---|---|
| as it was | 69 to 85 | 24 to 85 |
| the newest call, once the window has been full for 50 ms | 83 to 92 | 35 to 93 |
| the newest call at once | 83 to 92 | 81 to 112 |
| **and only 64 writes pass** | 90 to 102 | 84 to 123 |

Each cell has three to seven seeds. With 16 clients on 3,000 records it is 42 to 88, from 19 to 69: their 1,024 promised writes are alone too many for those locks.

| also tried | result |
|---|---|
| Look only at the newest, and count its line by the credit | Writes of 16 KB fell from 146 to 183% of their peak to 94 to 183. So both ends are looked at, by the window. |
| No write passes a read | It fills the hole after a stall: 98% in the next half second, against 17. But a leader could then keep writes in their client. |
| One frame in flight in an overload | A fifth more with deadlines of 2 s, and a tenth less with 250 ms. |
| Awaited releases wait for the frames' spacing too | The same. |
| No shorter queue for contended locks | 45 to 84%, against 73 to 148. |
| A longer memory of contention, or other shares | Nothing that we could tell from chance. |

## Late commits

A commit of long values that would be answered too late [was refused](overload-fewer-frames.md#commits-that-are-all-just-too-late), though 0.5.0 promised that none is.
It now lets timely ones pass, and leaves when none waits, unless its caller gives up first. Six seeds keep 146 to 183% of the writes' peak, and two had 151 and 175 with refusals.

## On real processes

These runs had the scenarios' load for 6 s, on one machine of 32 virtual cores. A probe in the load's process gave its goroutines, its cores and its longest sleep. The commits "Try fewer frames in an overload of locks" and "Probe the process in which an overload begins with a stall" have it.

**The collapse of `overload-patient` is a stall of the load's own process.** The scenario makes 400,000 workers after its clock has started, and then starts all that has fallen due. Every link of its cluster passes through that process too, to be delayed.
In the one collapse that we probed, 10,000 to 22,000 goroutines were runnable for 2 s, while the process used two of its 29 cores and the nodes were up to half idle. A sleep of 1 ms took up to 500.
In another run, 81% of all waiting for locks was for the one under which Go hands out stacks. We think that its holder waits for fresh memory, which takes this machine 2 s a GB. Both of the worst runs were the first on a new machine.

| before the changes above, at three times a peak of 44,600 | each half second, as a share of the peak | the worst 2 s |
|---|---|---|
| 2 s, as the scenario is | 50 2 2 1 2 1 1 10 7 20 38 45 | 4 |
| 2 s, with each worker made when it is needed | 141 24 118 84 78 93 107 80 91 153 93 131 | 90 |
| 250 ms, likewise | 33 129 120 123 112 117 136 144 158 132 126 139 | 101 |

Those are single runs. We first left the scenario as it was, since programs do stall, and a gain must be the product's. It has since [become two](eased-tests.md#an-overload-that-began-with-a-stall), and the old one is `overload-stalled`.

A second series had the changes. Its peak was measured too low, at 30,600 where later runs found up to 50,000, so it offered only about twice the real one. Its cells are thousands of jobs a second.

| deadlines | the worst 2 s |
|---|---|
| 250 ms, one run, whose first half second had as much | 56 |
| 2 s, two runs | 8, 36 |
| 2 s, and only one refusal in eight pauses: six runs, five with a shut door in a stall or a fixed base besides | 45 to 56 |

The last row looks better, but each run's own patient workers were faster too. Against those it is 1.2 times, and four runs without it 1.1. **So it is not shown, and not kept.** It would also let callers that retry at once spin eight times as fast.
[Behind an agent](overload-behind-agents.md), at ten times the peak, the same change did gain. It is the first thing to time again.

## The scenarios as they are

These are whole runs of `lockledger drill faults --seconds 1 --records 5000 --scenario NAME`, in turns on one machine of 32 virtual cores. The host took at most 0.2 cores, but for 0.9 in the second run of the first row.

| | the worst 2 s, as a share of the peak | times the peak that could be offered | locks lost |
|---|---|---|---|
| `overload-patient`, 7340b564 | 1, 61, 8 | 1.9, 3.0, 2.7 | **57**, 0, 0 |
| with the changes, a2d4363b | 25, 1, 62 | 3.0, 2.1, 3.0 | 0, **1**, 0 |
| `overload`, a2d4363b | 90, 87 | 3.0, 3.0 | 0, 0 |

`overload` had 75 and 78 before, on another machine. **With long deadlines nothing is gained, and a run in which the process stalls can lose locks, and so fail.**

## With a steady load

These are whole runs with each worker made when it is needed, on a machine from which the host took nothing. All offered 3.0 times the peak, and none lost a lock. **The gain over the table above is the test's, and not the product's.**

| | the worst 2 s, as a share of the peak |
|---|---|
| `overload-patient` | 56, 52, 80, 84, 87, 72, 80, 87 |
| `overload` | 79, 75 |
| `overload-agent-patient` | 92, 103 |
| `overload-agent` | 46, 56 |

So `overload` met 85% in two runs of four, and the changes above are not shown to gain on real processes.

## What stands in the way

- Chance still matters. Five sets of six seeds had 84 to 98% in the first half second. In the worst seed that we traced, answers came over 100 ms apart, and no call was refused for 650 ms. We think that those gaps passed for outages.
  An overload of locks with 2 s had 82 to 105% in its worst 2 s, as a window swings between 16 and 180.
- A process in which tens of thousands of calls come at once cannot tell that from an outage's backlog, which it must not refuse. Their stacks then stall it.
- [A starved program](starved-holder.md) still loses its locks. Any goroutine that Go preempts waits behind all the program's, so a cure must keep the lease with no turn and no shared link. That changes the lease's model, and was not built.
