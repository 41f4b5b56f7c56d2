# An overload of locks, and an overload's first moments

## The problem

At three times its capacity, the scenario `overload-patient` kept only 48 to 55% of it in the worst 2 s, and `overload` lost most of its first half second. [The earlier work](overload-fewer-frames.md) had put both down to windows and frames.

## What the scenario really overloads

A trial build showed one client's window and rounds ten times a second. In the bad spells the window had closed to 50, rounds still took 70 ms, and little succeeded.
We took that for a delay from outside, such as a slow disk, for which closing a window is wrong. So we tried laws that keep it open. The nodes had three cores of a quiet machine, and each cell is one surge of 4 s, as a share of the capacity.

| | 250 ms | 2 s |
|---|---|---|
| as it was | 78, 75 | 113, 72 |
| A: a full window is not cut to what is in use | 89 | 100 |
| A, and rounds under 150 ms must be long for 500 ms | 89, 77 | 62, 26 |
| that, and it grows twice as fast | 88, 45 | |
| that, and rounds may queue for 75 ms in place of growing faster | 63, 46 | |

**Wider windows did far worse, and left the nodes up to a fifth idle.** A cluster in memory did the same, so it was not the disk. It was the locks.
CI runs the scenario on 5,000 records. A lock is held for a round, so by arithmetic those records carry about as many jobs at a round of 70 ms as the servers do. Beyond that the queues feed each other, since a transfer keeps one record while it waits for the other.
A waiter takes no room in the window, so nothing stopped more from coming. The simulator's overloads had never shown it, because each of their jobs had a record of its own.

## The cure

The window is the right lever, since it sets the round. Once a sixth of the last 128 requests have had to wait for a lock, a full window aims at a shorter queue in the servers: 10 ms in place of 55 when half of them wait.
An idle cluster has no such queue, so 5,000 honest waiters slow nobody there.

These are from the simulator, with four clients of one process. The peak is the best of 250 to 2,000 patient workers on the same records. Cells are shares of it, for the jobs that fell due in each of five seconds.

| | 800 records, 250 ms | 800 records, 2 s | 1,500 records, 2 s |
|---|---|---|---|
| as it was | 75 75 83 75 78 | 139 5 1 0 4 | 161 72 73 77 67 |
| refusals that rise with the line, in place of all or none | 76 78 76 76 78 | 139 5 1 0 3 | the same |
| the shorter queue, from 0.3 to 0.6 of the requests | 89 79 85 85 79 | 82 104 2 156 54 | 147 83 58 66 67 |
| and such a session counts as saturated | 87 84 84 82 92 | 161 76 80 104 102 | 155 71 70 79 70 |
| **the same from 0.15 to 0.45**, which we rounded | 94 94 93 97 107 | 178 91 101 87 109 | 154 65 58 79 103 |
| from 0.5 to 1 | 83 77 83 77 80 | 183 61 59 58 88 | 160 77 66 71 68 |

The third row swings because writes keep a window of 64 whatever happens, and pass the reads. Only the door can hold them back, and it was open since the rounds were short.
Law A changed nothing in these runs, and took one of eight seeds on thin links from 41,000 jobs a second to 29,000. It is not kept.

Eight seeds of the final rule had 89 to 106% in the third and fourth seconds, with 800 records and 2 s. Patient workers flat out lose nothing by it: on 800 records 4,000 of them got 11,000 jobs a second against 8,700, and three other mixes gained 3 to 5%.

## The first moments

At three times the capacity, the queue grows twice as fast as time passes. So when the first answer is 55 ms late, what has been sent since will wait for 170 ms, and nothing in flight can finish in 250.
But the session knows how many requests were in flight when that frame left, and how many are now. If a round shows any queue, it scales the round by that ratio, and stops the window where it is once the result is long.
A pause does no harm to this rule, since it only takes away room that is not in use.

Refusals had waited for long rounds, which that rule prevents. They now wait for a queue of any length that has lasted for 55 ms.

| share of the peak in the first half second, two seeds | 4 clients | 8 | 16 |
|---|---|---|---|
| as it was | 1, 0 | 0, 3 | 0, 0 |
| sooner refusals alone | 1, 0 | 0, 3 | 0, 0 |
| **with the coming round** | 74, 77 | 87, 77 | 0, 0 |
| and a request with under three rounds left counts as failed, in place of two | 92, 82 | 87, 87 | 0, 0 |

The last row would refuse calls that have time for a job, so we left it. Eight other seeds of the first column had 36 to 84%.

## On real processes

The scenarios ran as CI runs them, on a quiet machine. Cells are shares of the capacity, for the jobs that fell due in each half second.

| | the first 2 s | the mean of 10 s | the worst 2 s |
|---|---|---|---|
| `overload`, before | 46 90 88 91 | 90 | 79 |
| after | 19 78 88 111 | 91 | 75 |
| after | 42 88 94 87 | 85 | 78 |
| `overload-patient`, before | 128 32 46 28 | 77 | 55 |
| after | 24 19 9 13 | 57 | 16 |

**So neither cure shows there, and that one patient run is worse.** Four more pairs, in turns on a quiet machine, had 9, 14, 22 and 5% in the worst 2 s before, and 59, 32, 21 and 3% after. So it is not worse, and both are far from 85%. Earlier surges had ranged from 26 to 113%.
The scenario makes half a million workers after its clock has started, and an earlier trace showed no answer for 400 ms at that point. So we think that it begins with a stall, after which all that is due comes at once.

The simulator shows the same hole if answers are held for 500 ms as the overload begins. The windows then fill while nothing can be learnt, and 24,000 requests join the queues of 3,000 records. Those take 2 s to dissolve, since writes keep their own window and go on at 140 to 180% of their peak.

| 16 clients, 2 s, a stall of 500 ms | each half second |
|---|---|
| without the shorter queue | 205 43 11 0 34 106 10 131 |
| **with it, as kept** | 242 51 11 10 52 177 124 110 |
| and no window under 64 for contention | 241 80 12 12 34 205 113 105 |
| or an outage's backlog counts once the line has grown by 16,384 | 259 36 0 0 1 197 77 122 |
| or the oldest are refused after a quarter of their time | 214 35 34 34 34 35 37 109 |
| or writes beyond their share of the window are refused | 259 39 11 10 80 202 112 93 |
| or writes get a quarter of the window, with no floor of 64 | 263 35 11 10 67 206 98 85 |

None fills the hole, so none is kept. The commit "Try five ways to serve an overload that begins with a stall" has them. Refusing the oldest is worst, since the door then stays open and every write gets in.

## What is left

- In the last column no answer came at all for 90 ms, while each client sent 50 small frames. A client cannot tell that from a pause, in which it must go on sending.
- Clients in separate processes have no common count of unsent calls. With 2 s and 800 records they serve 85 to 120% in most seconds, but the jobs of one second are nearly all refused while the first line drains.
- With 300 records, the least windows of 16 clients are already too much for the locks. We did not time the cure there.
