# The healthy holder that lost its lock

## Problem

`TestLiveHolderOutlastsItsLease` failed once in CI, beside 45 packages under the race detector, and CI was then changed to run
`e2e` apart (e047fd4). The log was lost. If renewals could starve behind pacing, a change of epoch, or the 1,000 waiters of
another test in the same process, that change hid a fault.

## Reproducing it

A lease of 2 s is renewed every 0.4 s and trusted for 1.8, so a round of over 1.4 s can lose it. Probes were added to the test
process: a sleep of 5 ms, a client that times rounds, and one more holder. Later runs had a second timing client in a process of
its own, without the race detector. The probes were not kept. The machine had other work too, and each row is one run.

| beside the tests | GOMAXPROCS | worst round inside | outside | worst sleep | a lease lost |
|---|---|---|---|---|---|
| nothing, on 2 cores | 2 | 145 ms | | 90 ms | no |
| all other packages, `-race -p 32`, on 8 cores; two runs | 32 | 4.1 s; 5.9 s | | 420 ms | **this test, both times** |
| 40 busy loops on 4 cores | 32 | 3.6 s | 475 ms | 934 ms | this test, and others |
| 20 busy loops on 2 cores: this test alone | 32 | 157 ms | under 300 ms | 101 ms | no |
| the same, with the light tests but not the 1,000 waiters | 32 | 2.1 s | 325 ms | 406 ms | the probe's |
| the same | 2 | 518 ms | under 300 ms | 215 ms | no |

## Finding

The test process starves, and the cluster does not. The outside client got its grants six to eight times sooner from the same cluster. In the
one failing run whose logs were read, the epoch never changed. In the third row the whole test process got 0.94 s of processor in 9 s.
The waiters are not needed, and a holder that only renews is not paced. It is far worse with more threads than free cores,
probably because the Go runtime then waits for threads that the kernel has set aside; that part was not confirmed.

A client that cannot run for most of its lease must lose its lock: that is what a lease is. So the old scheduling demanded
something that the system does not promise, and it stays replaced. The original failure cannot be shown to be this one.

The search did find that pacing could delay a renewal, and renewals delay operations, once rounds take most of a second. That
is [fixed](slow-witnesses.md), and all the runs above came after the fix.

## The same in `overload-patient`

That scenario later failed once in CI, with a log that kept only its events. They showed a capacity of 14,135 jobs a second, a surge of 10 s that took 11.1, and 423,000 jobs where about 575,000 were due.
With 32 threads on 8 cores and 60 busy loops beside them, the first run gave 14,147, 11.8 s and 445,000, and lost 12 locks. So the drill's own process had very likely starved. The verdict itself was not in the log, and now comes last.

Probes showed up to 30,000 runnable goroutines, sleeps that ended up to 2.4 s late, and single sessions with rounds of 6 to 10 s while others had 250 ms.
A renewal needs a timer, the client's loop and a link's reader to run in turn, and Go has no priorities. Each row takes turns with its neighbour, and counts the runs that lost a lock:

| change | 60 busy loops | 30 |
|---|---|---|
| none | 6 of 6 | 1 of 5 |
| A: callers that find the inbox locked leave their task in a list without a lock | 6 of 6 | 2 of 5 |
| B: the drill leaves out a job that it cannot start within 250 ms | 3 of 4 | |
| A and B | 1 of 4 | |
| A, with no garbage collection; with 8 threads | 1 of 1 each | |

Before A, 89% of all waiting for locks was for the inbox's, and afterwards none. Yet it saved no lease, so it was not kept; the commit "Try a queue without a lock for callers that find the inbox locked" has it. B changes the test's load, and is no cure either.

Renewing from outside the Go scheduler would take a second process or a thread in C, and would keep the locks of a program that cannot use them.
So this is the open bug [starved-program-loses-locks](bugs/starved-program-loses-locks.md). The drill still fails on any lost lock. CI expects one only in a run that also left jobs unstarted, as every such run above did, and nothing else has failed.

A second reader found that weaker than before, since it excuses any number of lost locks in such a run, and advised the drill's own mark of 2.7 times the capacity.
We kept 2.99: one run lost a lock at 2.67, and two at 2.8 came within 0.7 s of it.

## Rescuers on timers

In `starved-program-loses-locks`, Go's queue is 5 s long. A goroutine that the network wakes joins its end, but one that a timer wakes runs next.
So the commit "Keep the leases of a program that starves its client" has a ticker wake one of 16 rescuers, twenty times in a lease. If a renewal is late and the queue is long, the rescuer reads the client's links and takes its turn. Readers wait outside TLS, so that they hold no lock meanwhile.

| 15 s with a lease of 2 s, on a busy host | kept the lock |
|---|---|
| without rescuers | the case is expected to fail |
| with them, on the nodes' core | 7 of 16 |
| with them, on a core of its own | 6 of 12 |

In each of the six losses that we traced, somebody had begun a turn and never ended it. Go preempts a goroutine after 10 ms by the wall clock, and sends it to the end of the queue. The turns took up to 11 ms, since each had thousands of calls to handle.
Shorter turns would make that rarer, but the kernel can set a thread aside for 10 ms at any moment. Half a cure was not worth 190 lines, so it is not kept.

A whole one must need no turn. The rescuers would send pleas and count [respites](../docs/epochs.md#respites) themselves, from what the session last published. A link whose writer is preempted is then only one witness of several.
That makes the lease a state that two threads change, so the model has to come first. It is not built.
