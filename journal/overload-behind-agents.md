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

## What it serves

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

## What is left

- **A program that cannot even offer its load still collapses.** The drill's load makes a goroutine, a context and a record for each job. On few cores its process stalled for 200 to 500 ms about once a second, and the window was at its smallest. A direct client got 13 to 29% in its worst 2 s there.
  Earlier refusals did not show a gain: that run was the worse of the two, and we do not know why.
- **With long deadlines the first seconds are lost, and some locks.** In the third row the load had cores to spare. All that began in the first half second was served, and then about a sixth for 4 s.
  Our guess is that the agent reads at once, so stamps stay prompt and the window doubles until the agent holds seconds of work. The next step is to let the window grow only as fast as answers come, or to have a stamp wait behind the agent's unsent requests.
- Python, TypeScript and Java have no window. Nor does one help workers with one call each. Neither was measured under overload.
