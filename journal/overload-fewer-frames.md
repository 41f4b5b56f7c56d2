# Full servers spent a third of their time on frames

## The problem

At three times its peak a cluster served 66 to 80% of that peak, and [we had not found why](overload-door.md#the-result). The nodes' core was never idle and few jobs were granted too late, so the work itself had to cost more.
Counters in the client showed it. The patient workers that measure the peak fall into step, and send 400 frames a second of 60 requests each. In the overload the same clients sent 800 to 1,300 frames of 15 to 30.
A frame costs a signature, a delivery and a read at every node. So each round paid a fixed price, and the window closed to make room for it.

## What we tried

Three or five witnesses and two coordinators had one core, and the load six, on a machine that ran nothing else. Each cell is one run of 5 s on new clients, at three times the peak of 8,000 patient workers.
It gives the share of that peak in the first 2 s, and then in the rest. The commit "Time fewer frames and batches under overload" has the switches.

| | 3 witnesses, 250 ms | 5 witnesses, 250 ms | 3 witnesses, 5 s | 5 witnesses, 5 s |
|---|---|---|---|---|
| as it was: four frames in the time that one queues | 35, 73 | 32, 63 | 9, 78 | 63, 73 |
| **two frames** | 56, 97 | 24, 75 | 88, 100 | 96, 115 |
| two batches in that time, by the leader | 52, 102 | 28, 71 | 94, 101 | 90, 97 |
| both | 33, 79 | 45, 77 | 82, 104 | 93, 116 |
| both, with 1.2 frames | 47, 121 | 34, 80 | 101, 82 | 100, 108 |
| **two frames, and refusals begin sooner** (a first form) | 70, 97 | 39, 70 | 67, 114 | 96, 99 |
| that, and rounds may queue for 70 ms | 76, 102 | 65, 104 | 92, 121 | 86, 118 |

Fewer frames and fewer batches do not add up, so the leader stays as it is. Longer rounds gain, but 7 or 8% of the peak was then granted and ran out of time, and a job with 200 ms would fare worse.

The queue is taken from the shortest of the last three rounds, so a needed witness's pauses do not slow the frames. By the mean round the simulator's thin links carried still more, but by arithmetic a stuttering witness would then get one frame in each 50 ms that it runs.

A second series had the finished refusals, and two runs of each. These are the shares after the first 2 s. The commit "Time the frames that follow deliveries, part by part" has its switches.

| frames in a queue's time | 3 witnesses, 250 ms | 5 witnesses, 250 ms | 3 witnesses, 5 s |
|---|---|---|---|
| four, as it was | 80, 70 | 66, 83 | 93, 81 |
| two | 94, 78 | 72, 95 | 76, 109 |
| **1.4** | 63, 151 | 115, 116 | 136, 149 |

So we kept one and a half. One run of the six was worse than any other, and we do not know why. Shares over 100% are possible since the patient workers' frames are small too.
The first 2 s had 20 to 104%, against 19 to 83%.

Two frames did cost the scenario `stutter-witness` at 50,000 a second: 98% succeeded, against 99% before and 100% with only that rule off, and 3,673 calls of its other load failed, against 173 and 107.
Pauses fill the window, but leave few requests behind it. So the rule now needs failing calls, or a window's worth of them unsent.

The final rule ran only on a busy machine, in three pairs with five witnesses and 250 ms. It served 127, 95 and 100% after the first 2 s, against 105, 29 and 47%. In those 2 s it served 74, 57 and 35%, against 46, 41 and 23%.
Behind the stutter, at 20,000 a second, both served 100%.

## Refusals begin sooner

No call was refused until one had given up unsent, so with 250 ms the servers first worked for a third of a second on requests that could not finish.
Now the oldest unsent request counts as failed once a queue stands and it has less than two rounds left.

- The first form judged each request as it was framed, by the last rounds alone. `TestACallWithANearDeadlineKeepsItsTurnAfterSlowRounds` caught it refusing a call that had just come, after a slow spell. The request must have waited itself.
- A closed window frames nothing, so that form also came too late on thin links. It now looks at each answer.
- Behind a growing queue, answers come further and further apart, which passed for an outage. A silence now counts only if it is longer than two rounds.

`TestAnOverloadedClientRefusesCallsAndKeepsTheRestInOrder` had passed by luck. With its link at eight rates from 35 to 70 KB a second, 1,500 to 5,100 of its 20,000 calls were left to their deadlines, and five rates would have failed it. Now 200 to 1,400 are, and none would.

## Commits that are all just too late

With writes of 16 KB and 2 s, some seeds kept only 69% of the writes' peak. Writes that wait for credit take their locks after 750 ms, and their commits then queue. In order, each left just before its deadline, and for 3 s none was in time.
While calls are failing, a commit with less than two rounds left is now taken back if others wait behind it. Its caller learns that nothing was written, where it used to get an unknown outcome.

That weakened a promise of 0.5.0, so such a commit [now only lets others pass](overload-first-moments.md#late-commits).

| 12 seeds of that case | share of the writes' peak |
|---|---|
| as it was | 69 to 131% |
| taken back with under one round left | 113 to 160% |
| **under two** | 120 to 163% |
| and two frames in a queue's time | 141 to 172% |

## A program that starves its client

`starved-program-loses-locks` has 50,000 runnable goroutines with 100 µs of work each on one core. Go has no priorities, so any goroutine that enters its queue waits 5 s, and the lease is 2. We found no cure inside the process. This is reasoning from how Go schedules, and none of it was built:

- A goroutine that a timer wakes runs next, so renewals do leave. But the one that reads the answer joins the queue's end.
- Callers could read the socket and take the turn themselves. But each collection preempts whoever runs, and a goroutine that is preempted in a turn keeps it for those 5 s.
- Refusing or parking callers does not shorten the queue, since their work comes before the call.

So the row stays. Such a program needs a bound on its goroutines, or its locks in another process.

## Behind an agent

It is not cured there. With the nodes on one core, an agent on two and its Go workers on five, three times the peak collapsed: 0 to 1% was served with 250 ms, and up to 9 of 16 idle holders lost their locks. With 5 s it was 21% before these changes and 60% after.
The workers' cores were nearly full and the nodes' half idle. A worker behind an agent has no window or door of its own: each call is sent, and each that gives up costs a message and a timer more.
It cannot refuse by its open calls, since it cannot tell a wait for a lock from one for the link. The round trip of a stamp on its stream would tell them apart. That is not built.

## What is left

- The first 2 s of an overload with short deadlines still lose about half of the peak, since new clients start with windows of 1,024.
- A collapse on thin links had [a cause of its own](bugs/own-relays-pass-for-a-longer-path.md).
