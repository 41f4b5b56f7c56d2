# Where a worker's time goes

**Problem.** 25,000 workers with a link each got 60,000 grants a second from one machine, with a p99 of 180 ms where 50 was wanted. [The last look](many-links.md) had put the limit at 90 µs a grant, and found 330.

In all figures each worker has its own key, link and checks, and shares no verdict. The workers of one process share the tables of the witnesses' keys, Go's poller and one heap.
The machine had 32 virtual cores without AVX-512. It ran seven nodes, eight agents and eight processes of workers, on a million records. Each row is one run of 8 s at 60,000 grants a second.
[Separate machines](where-the-time-goes-on-separate-machines.md) have their own page.

## The limit

| one job must have | |
|---|---|
| messages | 4: a request, its grant, a release or commit, and its answer |
| packets | 5, with the acknowledgement of the last answer. It had 6. |
| system calls | 4 writes and 4 reads, and two wakes of the worker |
| signatures | 3 for a read and 6 for a transfer. Two answers to one worker are never of one batch, so no certificate serves twice. |
| hashes | about 50 blocks of SHA-256 for a proof of 1.7 KB |

`BenchmarkQuietLinks` in package `eager` sends just those messages, on 3,125 TLS links, with no lock and no check. Eight of them side by side took **162 to 165 µs a job** for both ends, or 149 a grant.
**So the old limit was wrong.** It had counted 7 µs for a message, which holds on a busy link. A link with two jobs a second has nothing in any cache, in the kernel or outside it.
With about 30 µs for the signatures, the limit is 180 µs a grant, or 11 cores. We take 300 to 320, which is 1.7 times that.

A transfer cannot take less than two rounds and four hops to its agent, about 10 ms on this machine.

## Where it went

This is the build before any change. The host took a tenth of a core.

| cores | computing | in the kernel | threads that waited for a core |
|---|---|---|---|
| servers | 4.8 | 2.7 | 8.0 |
| agents | 4.4 | 3.3 | 10.2 |
| workers | 8.2 | 2.1 | 5.8 |

Only the servers use a disk. 5.8 cores were idle while 24 threads waited, and about as many in each of ten runs. So the machine is full at 26 cores. We suppose that Linux stops looking for an idle core by then.

Both ends noted the time of each stage of every eighth call with a proof. These are means in ms, of the middle fifth and the slowest hundredth. The commit "Try timing each stage of a call through an agent" has the code.

| a call waits | typical | slowest 1% | with four threads for the workers of each of four processes: typical | slowest 1% |
|---|---|---|---|---|
| until the agent has read it | 1.4 | 1.4 | 1.4 | 1.9 |
| for the round, and any lock | 9.9 | 1,289 | 7.6 | 34 |
| for the agent's desk | 1.3 | 1.0 | 1.3 | 2.4 |
| until the worker has read the answer | 36.6 | 114 | 5.0 | 66 |
| until its caller runs | 0.2 | 9.5 | 0.0 | 21 |
| for its check | 0.1 | 0.4 | 0.1 | 0.3 |

**The answers lay unread in the workers' processes.** The benchmark gave each of those two threads, which were always busy or waiting for a core. A hot record passes on only when its holder has read its grant, so the slowest calls queued behind that.
With more threads, the slowest calls still wait in their own process, and mostly while it collects garbage: see the second table below.

Profiles of one agent with 3,125 workers, on four crowded cores, give these shares in percent. That processor has AVX-512.

| | the agent, before and after | the worker, before and after |
|---|---|---|
| sending, in the kernel | 20, 18 | 11, 15 |
| receiving, in the kernel | 8, 9 | 5, 6 |
| sleeping, waking and scheduling | 12, 10 | 16, 17 |
| TLS | 12, 13 | 8, 9 |
| the session, which pays by the round | 18, 18 | |
| signatures | | 16, 11 |
| cutting or checking the rest of a proof | 4, 5 | 6, 6 |
| keeping track of calls | 17, 19 | 17, 19 |
| allocating and collecting | 9, 9 | 15, 13 |
| the benchmark | | 4, 4 |

No function of ours outside the signatures has 1%. Each first touch of an object costs about as much as a hash.

## What changed

| change | what it gains alone |
|---|---|
| The benchmark gives workers behind agents twice the threads. | The p99 falls from 664 to 199 ms. This mends the measurement, and not the product. The earlier 180 ms must have had them too. |
| The worker tells Linux to hold its acknowledgement of a grant, which the release then carries. | 6.1 packets a job became 5.0, by the sockets' counters. It costs a system call, so the time stays the same. |
| `Drop` gives a grant back with no answer. | For a read, 3 messages and 4 packets, one wake less, and half of the worker's time for the job. The bare links take 132 µs for 163. |
| [Signatures in the lanes of AVX-512](signatures-in-lanes.md). | A certificate takes 45% of its time. Nothing on this machine. |
| Paths stay as they came, an echo and its grant are climbed once, and sockets are used by `sendto` and `recvfrom`. | About a quarter fewer bytes allocated. No gain in time that we could tell from chance. The two calls were taken back, since `/proc/PID/io` does not count them, and a test that watches a gateway's reads there saw none. |

| | cores that the host took | a transfer's p50, p99 | µs a grant: agents, workers, servers | thousands of packets a second |
|---|---|---|---|---|
| before | 0.1 | 139, 664 | 130, 176, 128 | 394 |
| after, still with two threads | 1.0 | 381, 1,933 | 136, 185, 124 | 375 |
| that, with the workers at a low priority | 0.1 | 319, 2,294 | 144, 171, 143 | 384 |
| **after, with four threads** | 0.1 | **42, 199** | 118, 202, 110 | 333 |
| that, with room for garbage, so each process collects once and not seven times | 0.2 | 33, 141 | 119, 183, 115 | 334 |
| that, and reads end with `Drop` | 0.2 | 25, 95 | 118, 172, 121 | 296 |
| room for garbage, and two agents on six threads | 0.1 | 27, 145 | 90, 212, 109 | 328 |

With two threads the workers are at their limit, so small differences swing the backlog. The second and third rows are worse than the first, and we do not know that it was only chance.
In the sixth row, each second's p99 was 36 to 68 ms, but for 154 in one, which we take for the one with the collections. Separate workers have no heap of 3,125 clients, but we left the benchmark with Go's default collector.

**`Release` still waits.** If it returned at once, another worker's `TryAcquire` could be told busy after it, which no direct client is. So `Drop` is a call of its own, and the main job's figures are without it.

## Not built

| idea | why not |
|---|---|
| A release that rides on the next request | That comes 400 ms later, and the record would stay locked. |
| No separate renewals | A job of under 1.5 s has none. |
| Datagrams in place of TCP and TLS | The bare exchange took 72, 80 and 77 µs a job, against 100, 110 and 135 in turn with it, on four crowded cores. That is an eighth of the whole, for our own handshake, repeats and fragments in four languages. |
| One path for an echo and its entries | A quarter of a proof's bytes. But packets are the limit, and at a full part a grant would still need two of 1,500 bytes. |
| Signatures in the lanes of AVX2 | By arithmetic 8 µs a grant. |

## The packages

Java took 634 µs a grant on two cores, over half of it in the JDK's Ed25519 once its compiler had finished. The JDK refuses some signatures that the nodes accept, so the library already had its own slow arithmetic for those.
That is now the only one, with limbs of 51 bits and a table for each key. With cheaper hashing and no error made for each release, a grant took 136 µs. Half of that is the kernel's, mostly for waking threads. Both runs had 400 threads and 25 s.

Python and TypeScript now remember a batch's place in the log and the way up from each group of leaves, as they did its certificate. All calls of one process share those.
Side by side with the old code on crowded cores, Node took 265 and 269 µs a grant for 324 and 320, and Python 222 and 272 for 241 and 316. Their profiles are flat again.

On the whole machine the gains were smaller, and Python's did not show. Each row is one run through one agent, on 200,000 accounts, whose hottest had a queue of seconds in the last two.

| | cores that the host took | thousands of grants a second, and [before](many-links.md#python-node-and-java) | the workers' µs for each, and before |
|---|---|---|---|
| Java, 2,000 threads, for 8 s | 1.2 | 30, 16 | 325, 721 |
| Node, 16 × 300, for 8 s | 0.5 | 41, 33 | 331, 475 |
| Python, 20 × 200, for 4 s | 1.3 | 43, 41 | 318, 326 |

The earlier runs had fewer tasks and were shorter, so compare them loosely.

## The slice

| the eighth part of `scripts/agent-slice` | cores that the host took | p99 at the peak | served of 25,000 in the burst | µs a grant in its load, at the peak and in the burst |
|---|---|---|---|---|
| through an agent | 0.09 | 45 | 19,700 | 253, 156 |
| direct | 0.04 | 24 | 24,800 | 91, 34 |

It is [no nearer](many-links.md#the-slice): both sides have got quicker, and a worker costs what it did. The direct client also commits early, which saves it most of a round.

## What stands in the way

**The target is missed, and this machine is too small for it.** The bare messages and signatures take 11 of the 26 cores that it can use, and the servers 7. Our own work takes the other 8, in hundreds of first touches.
Even with none of it the machine would be two thirds full, and a round's five hops would each wait for a core. What helps now is fewer messages, by `Drop` or by `Get` and `Apply`, and fewer agents with more threads each.

At over 300 µs a grant, 150,000 a second need more than 45 cores of Python, Node or Java. A read of many records in one call [is the way there](many-links.md#python-node-and-java).
