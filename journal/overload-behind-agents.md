# Overload behind an agent

**Problem.** At three times the peak, a Go program behind an agent [got 0 to 1% served and lost its locks](overload-fewer-frames.md#behind-an-agent). It sent every call. Each then waited in the stream and for a core until its deadline, and the renewals waited with them.

A session has [a window, a line and a door](overload-door.md) for that. It closes the window when rounds grow long. A worker cannot, since a slow answer may be a wait for a lock, and 5,000 honest waiters must not be refused.

## Options

| option | verdict |
|---|---|
| Leave it to the agent's own door | Its refusal has cost two messages by then, and it cannot see that the worker's process is behind. |
| A window on the calls that the agent has not yet read | Waiters would not count. But an agent reads and refuses far faster than it serves, so nothing would hold the calls back while the servers are the limit. |
| The agent says how long each call has waited for its lock | A new field in every answer, and nothing until the answer comes. |
| **The session's three parts, with a stamp's round trip in place of the round** | Chosen. A stamp waits for the worker's cores, the link and the agent's desk, and never for a lock. The agent's own refusals close the window too. |

The window counts all requests under way, waiters among them. While stamps are prompt it grows ever faster, so waiters fill it only for a moment. A worker with fewer than 32 requests asks for no stamp.
The rule for refusing is the session's, and so are the error and the count of a process's unsent calls. The code is not shared: the session's door is read without a lock and fed by its rounds.

## What went wrong on the way

A test with a simulated queue found the first two, and real processes the rest.

1. **No window until something was slow.** At ten times the capacity, 50 ms let in half a second of work. The window is now always there, at twice what is in use.
2. **The quickest stamp was forgotten at the smallest window,** so that a program which is busy with other work is not throttled for good. But the window is also smallest while an old backlog drains, and that backlog then passed for the path. It now takes few requests under way.
3. **A grant's promise counted from before the wait in the line.** After 4 s there, a grant came with half a second left, and 742 to 4,093 were lost in a run. It counts from the sending now, and so does the call's time limit.
4. **A refusal came after the request had been built,** with a kilobyte of garbage and a deep stack. Allocating and collecting took a third of the load's time. It now comes first.

## What the first door served

The scenarios `overload-agent` and `overload-agent-patient` offer three times the capacity, with 250 ms and 2 s for each job. For these runs the second had 5 s, and each program was kept to some cores of a quiet machine.
The commit "Try timing a worker's stages, overloads and the packages together" has the switches. Each row is one run of 10 s. The capacity was 15,000 to 38,000 jobs a second.

| cores of the nodes, agent and load | asked for | could be offered | served, and in the worst 2 s | lost locks |
|---|---|---|---|---|
| 1, 1, 14 | 3 times, 250 ms | 3.0 | 71, 60% | 0 |
| 3, 1, 12 | 3 times, 250 ms | 2.9 | 72, 54% | 0 |
| 1, 1, 14 | 3 times, 5 s | 3.0 | 64, 13% | 43 |
| one for both, 15 | 10 times, 250 ms | 7.2 | 22, 0% | 0 |
| one for both, 15 | 10 times, 5 s | 5.8 | 29, 1% | 1,236 |
| 1, 2, 5, with no window | 3 times, 250 ms | 2.3 | 0, 0% | 0 |
| 1, 2, 5, before the fourth mend | 3 times, 250 ms | 2.7 | 23, 17% | 0 |
| 1, 2, 5 | 3 times, 250 ms | 1.0 | 4, 1% | 0 |
| 1, 2, 5 | 3 times, 5 s | 2.1 | 28, 6% | 461 |

**The targets of 85%, 50% and no lost lock are missed.** Only the simulated queue meets them. The one run with no window had five cores for its load, so the first rows have no direct comparison. On four crowded cores, the first form took 0% to 70%.

## Why locks were lost

Our guess had been that the agent reads at once, so that the window doubles until it holds seconds of work. That happens, but it costs goodput and no lock.
We then counted at both ends, twice a second: the commit "Try counting where a worker's calls wait in an overload". This is half a second at ten times the capacity, with 5 s for each job.

| in the agent | | in the worker | |
|---|---|---|---|
| its share of a core | 12% | goroutines | 263,000, and 407,000 later |
| an `Acquire`, from its reading to its answer | about 0.1 s | the same, from its sending until its caller runs | 3.6 s |
| grants that nobody has picked up | 8,000 | a renewal's round trip | 4.4 s |

**The renewals waited in Go's own run queue.** Go has no priorities. A reader that the network wakes goes to the end of a queue that all new callers share. The agent had answered long before.
So the cure is to keep that queue short, and four things had made it long.

| cause | mend |
|---|---|
| An overload ended by the clock, after a second with no slow stamp or refusal. But a starved process runs each goroutine less often than that. Each burst of calls found the door open, and lines grew to 24,000 for each client. | Only a prompt stamp ends an overload. |
| At the smallest window, any stamp counted as the path's own length, even one of 3 s. The window then opened to 1,024. | The path is at most 100 ms longer than the dial took. |
| Each refusal slept for 50 ms, so that no loop could spin on it. A sleeper keeps its stack for the collector to scan, and goes through the run queue twice. | One refusal in eight sleeps, for up to 200 ms. |
| A refusal came after the grant had been allocated and the stack had grown, and took the lock that the stream's reader needs. | It comes first, and reads only atomics. |

The first mend had a fault of its own, which a review found. Stamps stopped once nothing was open, so an overload that had drained was never ended, and a burst long after it was refused.

A renewal is also written by its own timer, where it had waited for a goroutine. The next follows whether or not that one is answered, so a reader may be 3 s late in place of 1.8.
And a caller that has waited for a core renews before it gets a grant that is nearly over. We did not time these three alone.

These are single runs at ten times the capacity with 5 s, on four crowded cores of which the load had three. Each row adds to the one before. A run either keeps up or tips over, so they are rough.

| | served | lost locks | most goroutines |
|---|---|---|---|
| before | 15% | 274 | 407,000 |
| a stamp ends the overload, and tells the agent's backlog | 43% | 6 | 248,000 |
| the bounded path, the early refusal, and the renewals | 22% | 31 | 341,000 |
| that, and at most 32,768 or 4,096 refusals sleep | 17, 20% | 44, 1 | 389,000, 256,000 |
| that, and none sleeps | 103% | 0 | 67,000 |
| **that, and one in eight sleeps** | 110% | 0 | 75,000 |

The lost locks are those of jobs that ended during the overload or the next 6 s, so the 32 long holders are not among them. The last two runs lost none of those either. A bound on sleepers lost on a quiet machine too: 101 locks with 32,768, and 1 with 1,024. With no sleep at all, workers that retry at once would spin.

## The agent says how far it is behind

When the servers are the limit, stamps stay prompt. So a stamp's answer now says for how long the agent's oldest request has been unsent, and the worker adds that to the stamp's delay. A wait for a lock is no part of it, nor is an outage.
We first sent the estimate that the session's own door has. That is zero whenever one round is short, and each zero doubled the window: the agent held up to 40,000 calls.

The window had aimed at 20 ms whatever the deadline. So it stayed near its least, and the servers' batches were small. It now allows a tenth of the calls' time, from 20 to 200 ms.

## What it serves now

Each row is one run on a quiet machine, with up to three side by side. The commit "Try timing the packages and overloads behind an agent together" has the script.
A job counts for the half second in which it began, so a queue that is served after the overload's end can lift a mean above 100%.

| cores of the nodes, agent and load | asked for | capacity, jobs a second | served, and in the worst 2 s | lost locks | before |
|---|---|---|---|---|---|
| 1, 1, 8 | 3 times, 5 s | 34,000 | 95, 47% | 0 | 35, 3% |
| 1, 1, 8 | 3 times, 2 s | 34,000 | 97, 86% | 0 | |
| 1, 2, 8 | 3 times, 2 s | 37,000 | 107, 93% | 0 | |
| 1, 1, 8 | 3 times, 250 ms | 34,000 | 74, 68% | 0 | 71, 67% |
| one for both, 10 | 10 times, 5 s | 17,000 | 107, 68% | 0 | no end within 80 s |
| one for both, 10 | 10 times, 2 s | 19,000 | 100, 80% | 0 | |
| one for both, 10 | 10 times, 250 ms | 18,000 | 49.7, 37% | 0 | 47, 35% |
| 1, 1, 20 | 10 times, 5 s, of which 5.3 could be offered | 37,000 | 46, 2% | **9** | |

The last column is from another machine, and in its first row the host took 0.4 cores. With 5 s the worst 2 s are early: all that begins in the first second is let in, and the next seconds pay for it.
In the last row one process was to start 370,000 goroutines a second, and could not.

## Python, TypeScript and Java

They sent every call at once. With 30,000 tasks in Python, 32 MiB of answers lay ahead of any renewal's, and the agent refused 5,641 calls as `full`. That run lost no lock.
Now renewals, commits and releases go at once. New calls wait in a line, and at most 512 go beyond the last stamp that has been answered. All 30,000 were served.
A bound on calls under way would be simpler. But waiters for a lock would fill it, and their holder's next read would never be sent.

The first form broke TypeScript over TLS. A stamp's answer sent more calls from inside the handler for data, and in Node a write to TLS can call that handler again. Its tests used a plain socket, and only a benchmark found it.

## What is left

- **A Go program whose cores cannot even start its calls still loses locks,** as a direct client does. Of 19 runs at three times the capacity on crowded cores, four lost 1 to 156, while compilers and tests ran on the load's three cores. Where we counted, the load got under one of them. A fifth failed, and we did not keep its report.
  A second connection for renewals, read by a timer and not by a goroutine that the network wakes, might cure that. It needs a way to name a grant from another stream.
- With 250 ms, the agent's own session refuses a tenth to a quarter of the calls, since its rounds take 50 ms. So a worker gets what [a direct client](overload-door.md) does.
- The three packages refuse nothing early, so their line can take a call's whole time. Their goodput under overload was not measured.

## An overload that outlived its calls

Once only a stamp could end an overload, a worker whose calls all stopped at once asked for no more stamps, and stayed overloaded for good. An independent reader found that.
In `TestAnOverloadEndsThoughNoCallFollowsIt`, 1,057 of a later burst's 8,000 calls were then refused, though all had time. A worker now asks for stamps until its overload has ended, and none is refused.
