# What 25,000 links cost, and where their tail came from

**Problem.** One machine was [full at 52,000 grants a second](agent-stream.md#25000-links-on-one-machine), and had a p99 of 135 to 279 ms at a third of that. Nobody knew why.

In all figures each worker has its own key, link and checks, and shares no verdict. The workers of one process do share the tables with which Ed25519 multiplies the witnesses' keys.

## The roofline

A job is two calls, and so four messages. Each takes about 7 µs of the kernel on loopback. The worker's check takes 40 µs, and the agent's own work 30 with warm caches.
That is about 90 µs a grant for both. They took 365.

A profile of one agent with 3,125 links at 5,000 grants a second is flat. The agent's 113 µs are 31% for its session, which pays by the round, 27% for cutting and writing proofs, 18% for reading and 17% for Go's scheduler.
The worker's 124 µs are 22% for signatures and 20% for the kernel. Nothing else has 5%. The rest is cold caches, since a link has two jobs a second and its state is never warm.

## What changed

| change | why |
|---|---|
| An agent reads its links by epoll, at most every 400 µs. | No goroutine or stack for each link, one system call for a message in place of two, and one wake for a lot. |
| One goroutine serves all desks until 24 calls wait. | A delivery of a few answers woke every desk's thread. |
| A worker with one job writes its own call. | Each call started a goroutine, which woke a thread and grew a stack. |
| An empty table, and an idle worker, take back their timers. | At two jobs a second, the worker's look rang for nothing after most jobs. |
| A worker keeps no certificates until it has two calls under way. | They were a fifth of its memory, and it could never use one twice. |

**Why the first poller lost.** [It](agent-stream.md#25000-links-on-one-machine) left each socket in Go's own poller too, so each message still woke a thread there. This one moves the socket to a descriptor that Go does not know.
Its beat is a `timerfd`, since Go's timers count whole milliseconds in an idle process. A lone caller never waits for the beat, because its calls are a round apart.

A backlog first had a second descriptor for Go to wait on. Callers that read nothing could then have used up the agent's files, so it now waits for the poller.

## What it gained

[On separate machines](agents-on-separate-machines.md), an agent with 15,000 grants a second took 2.1 to 2.2 cores before and 1.6 after, or 1.4 on three threads. Those are the two agents whose hosts were quiet.

On one machine of 32 virtual cores, with eight agents, eight load processes and a million records, each cell is one phase of 7 s:

| | offered | cores that the host took | served | a transfer's p50, p99 | µs a grant: agents, workers, servers |
|---|---|---|---|---|---|
| before | 30,000 | 0.8 | all | 23, 213 | 223, 335, 234 |
| | 60,000 | 1.9 | 58,000 | 270, 2,097 | 127, 234, 83 |
| after | 30,000 | 0.2 | all | 19, 44 | 219, 315, 257 |
| | 60,000 | 0.2 | all | 49, 180 | 111, 216, 96 |

The host disturbed the first two, so they compare nothing. All four kept 26 cores busy: with less load, the servers and agents make more and smaller rounds.

## The tail

These are at 60,000, after the changes. With `GOGC=1000` the heaps first had to grow, and new pages took 8% of the load's time.

| variant | p50, p99 | each second's p99 |
|---|---|---|
| as it is | 49, 180 | 158 to 219 |
| the load collects a fifth as often | 56, 223 | 91 to 256 |
| the agents too, and no poller | 47, 254 | 82 to 365 |
| the same with the poller, and a beat of 1 ms | 45, 203 | 81 to 262 |
| two threads for each agent and load | 103, 442 | 219 to 385 |
| four agents, four loads, rare collections | 32, 655 | 52 to 62, and then 549 and 705 |

**The tail is that of a machine with no core to spare, and the load's collector is one part of it.** In the last row, each process collected once, and the p99 rose tenfold.
A collection of 3,125 clients takes 55 ms of a core on an idle machine, and the generator then hands its jobs out up to 59 ms late. Separate workers have no such heap.

I expected smaller heaps to cure it, and they did not. With 16 load processes and four agents, the p99 was 827 ms, and with 32 and two agents 918. With 32 and four it was 2,884.
The host took 0.5, 0.9 and 3.2 cores in those, and a grant cost the workers as much as before. So the split between the collector and the full machine is not known.

More headroom for the agent's collector, 128 MiB, saved 1 or 2% of its time and nothing of the tail on four crowded cores. It doubled the agent's memory, and was left out.

Huge pages for both heaps saved 4 to 7% of the agent's time and 5 to 13% of the worker's. Go has no way to ask for them, so that was left. Keeping stacks from shrinking saved nothing.

## The slice

`scripts/agent-slice` timed the first of 16 parts, which got 46 to 62% of its burst either way. **That part has the hottest record.** Its queue grows in the burst, and soon holds all 1,563 workers of the part, where the whole job has 25,000.
With direct clients only, the first three parts got 18,900, 22,900 and 24,500 of 25,000, and the others all of it. The script now times the eighth part, and has the main job's 3 million records in place of one.

| the eighth part | cores that the host took | p99 at the peak | served of 25,000 in the burst | µs a grant in its load, at the peak and in the burst |
|---|---|---|---|---|
| through an agent | 0.07 | 55 | 20,200 | 251, 162 |
| direct | 0.35 | 36 | 24,700 | 90, 33 |
| through an agent | 1.1 | 69 | 19,400 | 254, 165 |
| direct | 0.41 | 30 | 24,900 | 91, 34 |

Both targets are still missed. The slice's workers alone take 3.3 cores in the burst, of a machine that the main job already fills, and the first parts then lose a tenth too.

## Python, Node and Java

One agent, the cluster and the workers shared the 32 cores. Each figure is one run of 4 s, with 500,000 accounts, or 200,000 with proofs. No balance was wrong.

| processes × tasks | cores that the host took | thousands of grants a second | the workers' µs for each | a transfer's p50, p99 |
|---|---|---|---|---|
| Python, 8 × 400 | 0.8 | 92 | 76 | 32, 60 |
| 12 × 400 | 1.5 | 101 | 80 | 35, 138 |
| 16 × 300 | 0.4 | 119 | 79 | 31, 139 |
| 18 × 600, for 5 s on a million accounts | 0.2 | 136 | 88 | 55, 615 |
| Node, 6 × 600 | 0.5 | 119 | 44 | 26, 72 |
| 10 × 400 | 0.0 | 125 | 50 | 26, 89 |
| 10 × 1,200, likewise | 0.4 | 153 | 55 | 53, 835 |
| Python with proofs, 16 × 100 | 0.5 | 41 | 326 | 34, 86 |
| Node with proofs, 16 × 100 | 0.3 | 33 | 475 | 40, 120 |
| Java, 2,000 threads | 1.1 | 16 | 721 | 107, 227 |

The packages without proofs are as they were. The gain over [61,000 and 69,000](packages-on-the-stream.md#speed-the-target-was-missed) comes from more processes and the mended benchmark.

Node's checks got cheaper, from 278 µs to 182 on one core of a crowded machine: hashes in one call and numbers read in place gave 234, under the profiler, and integers that skip hex and nonces drawn in lots the rest.
Python's profile is flat, and one `struct` call for a path gained nothing that showed. At over 300 µs a proof, neither reaches 150,000 on 32 cores.
On that crowded core, a read of 16 records in one call, which `--per-read` gives, cut a grant to 56 µs in Python and 121 in Node with proofs, and to 9 in Python without.
