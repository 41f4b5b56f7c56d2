# Workers behind agents: stacks, garbage and wakes

**Problem.** An ordinary program with 500 clients behind two agents had a p99 of 139 to 171 ms at 60,000 grants a second, where 40 was wanted, on a machine with cores to spare. Nobody had traced it.
25,000 workers with a link each had 162 to 258 where 80 was wanted. [The last look at those](where-a-workers-time-goes.md) had found a flat profile and a full machine. Times are in ms unless they say otherwise.

## Where the ordinary program's time went

The program is `UP="--agents 2" scripts/ordinary-program -clients 500 -phases 2s:60000,6s:60000`. It has 25,000 goroutines and `GOGC=400`.

A transfer's **limit** is two rounds and four hops to an agent, about 10. Away from the program's collections a typical one took 14, and the slowest 1% of those 21. **All the rest of the tail is the collector,** in two ways.

1. **A collection stops every job.** Each goroutine that allocates during one must first help with at least 64 KiB of it. In a pool, every job is on another goroutine. So the program allocates 3 MB during a collection, and its jobs wait until that ends.
2. **Our stacks made each collection long.** Every caller wrote its own TLS and checked its own signatures, on a stack of 8 KiB, or of 32 without AVX-512, where one function had a frame of 14 KiB.
   Go halves an idle stack of 8 KiB or more at each collection, under one lock, and the next job grows it again. A stack of 4 KiB is left alone, since the few hundred bytes of an idle goroutine and Go's reserve fill over a quarter of it.

These are from profiles on 20 crowded cores with AVX-512 switched off, so only the processor times mean much.

| | before | checks and writes on other goroutines | and callers' frames under 3 KiB |
|---|---|---|---|
| a collection's processor time | 1,900 to 4,300 | 800 to 3,400 | 440 to 860 |
| share of the program's time in copying stacks | 13.5% | 7.5% | under 3%, on new goroutines |
| µs a grant | 122 | 91 | 91 |

The first column ran at 40,000 grants a second, and the others at 60,000.

## What changed

| change | what it gained |
|---|---|
| A link's reader checks an answer if no other call waits on that link. Otherwise a few goroutines do, which are package `crew`. A proof of over 16 KiB stays with its caller. | The second column. A lone worker has no wake more than before. |
| A request is filled in where it lies, and not passed down by value. That took 1.7 KiB off each caller's stack. | The third column. |
| From its 33rd link on, a process reads them with the agent's poller, and the crew writes them. | One stack and one empty read less for each link. With the two above, a process of 3,125 clients has 285 to 312 MiB for 424 to 453, and a grant takes it 180 to 184 µs for 198 to 222. |
| Clients of one key in a process check each certificate once. Those of different keys share nothing, so the benchmark's workers gain nothing. | Signatures were 13% of the ordinary program's time with AVX-512. Not timed alone. |
| The lease's clock, the poller and its alarm make their system calls without telling Go's scheduler. In a process that has been idle, each such call set Go's monitor thread waking every 20 µs. | That thread took 7.8% of a process of 3,125 workers and 6.4% of its agent, and then under 2%. The two profiles had different loads beside them, and a full machine gains less. |
| Of a read's proof, only the bytes and the records are kept. It is checked again if somebody asks for the proof or commits. | 5,200 bytes of garbage a grant for 6,500, and five collections in 6 s for seven. |
| A worker drops its TLS certificate and checks once the handshake has ended. | By a heap profile, about 18 of the 117 objects that a collection visits for each client. Not timed. |

## What it came to

These are all the runs, on a machine with 32 virtual cores and no AVX-512 that ran nothing else. Builds took turns, each on a new cluster.
**The host took over half a core in all but two,** so by our own rule the latencies compare poorly. Brackets give the cores that it took. Processor times and garbage are firmer.

| the ordinary program | a transfer's p50, p99 | its p99 away from collections | µs and bytes a grant |
|---|---|---|---|
| before | three runs of three ended with "the agent is silent" | | |
| shallow stacks, the poller and shared certificates | **14, 59** [0.1]; 16, 67 [0.9]; 54, 322 [6.0] | 21; 26; 181 | 94 to 102; 6,500 to 6,700 |
| the same, later | 36, 903 [4.8]; 19, 90 [2.6]; 23, 81 [3.4] | 785; 37; 36 | 93 to 106; 6,500 to 7,100 |
| in turns with that, keeping less of a read's proof | 25, 95 [4.2]; 22, 77 [3.5]; 19, 70 [1.9] | 46; 47; 35 | 88 to 91; 5,200 |
| that, with 16 clients | 22, 78 [4.1]; 21, 77 [2.9]; 18, 75 [1.7] | 37; 46; 29 | 84 to 87; 5,200 |
| 2bf51f21, which also has the new pace of frames and AVX2 | 35, 93 [5.6]; 27, 90 [3.8]; 22, 85 [2.8] | 73; 47; 39 | 96 to 111; 5,200 |

The first row's program was stopped by a release that had heard nothing for three looks. We take that for its own collections keeping its readers from a core, and did not trace it. It has not happened since.

The 25,000 workers ran `agents-25000.json` with `--processes 8`, on a million records for 8 s.

| | a transfer's p50, p99 | p99 of the generator's lateness | µs a grant: workers; agents | collections | a process's MiB |
|---|---|---|---|---|---|
| before | 71, 786 [0.4]; 393, 3,146 [6.3]; 75, 492 [1.5] | 219; 315; 145 | 198 to 222; 116 to 121 | 40 to 47 | 424 to 453 |
| in turns with that, the first five changes | 186, 1,720 [6.9]; 78, 573 [4.3]; 51, 434 [2.4] | 128; 90; 74 | 180 to 184; 112 | 43 to 45 | 285 to 312 |
| 7ade035d | 128, 1,008 [3.6]; 94, 623 [2.7] | 219; 199 | 201 to 205; 118 | 44 to 46 | 429 to 435 |
| in turns with that, 2bf51f21 | 57, 479 [2.9]; **35, 170** [1.5] | 75; 34 | 173; 113 to 114 | 37 | 275 to 288 |

One more run of each of the last two passed our limit of 85 s, while the host took 5.5 and 2.2 cores on average.
In the best run the machine computed on 15.3 cores, and spent 7.9 in the kernel, mostly on packets. 7.2 were idle.

## What stands in the way

**Both targets are missed.**

- **The ordinary program** is stopped for 35 to 45 by each collection, with 16 clients as with 500, and none of that is the copying of stacks any more. It has 25,000 goroutines to scan, in about 850 ms of 32 threads' time.
  One job in 20 then meets a collection. For under one in 100 it would have to make about 1,000 bytes of garbage a grant, and a proof alone has 1,700, which `Proof` may need after the release.
  A direct client's grants share one delivery. Fewer goroutines or more room for garbage [help a direct program](ordinary-programs.md). We did not time those behind agents.
- **The 25,000 workers** still fill the machine: 173 µs in the worker, 113 in the agent and 108 in the servers are 24 cores. A quarter of a worker's time is its signatures, and about a quarter of an agent's its four system calls a job.
  And each process stops for its collector every 1.7 s, with 100 objects to visit for each of 3,125 clients. The generator's lateness shows that. The hottest records then queue behind the stopped holders.

## Wrong guesses, and what was not built

- **That 500 links were the cost.** We meant to have the clients of one key share a stream, which would have tied their limits and their choice of agent together. But 16 clients had the same p99 and the same processor time as 500, so it was not built.
- **Moving the checks off the callers was not enough.** Three frames that passed the request by value kept the stack just over 4 KiB, and the collections nearly as long.
- **A poller that waits in Go's own lost a wake.** See [the bug](bugs/poller-misses-a-lone-message.md).
- **Using requests again from a pool** would take the garbage to about 2,600 bytes by arithmetic, since the proof's bytes must outlast the grant. Timers, the link and the grant all point at a request, so one late pointer would give a caller another's answer. It would not reach the target either.
- **Fewer objects for each client,** by sharing cluster files, would save a ninth of them. Separate workers have no heap of 3,125 clients, so it would help little but the benchmark.

## On separate machines

The question, before borrowing any: with these changes, and those to the pace of frames, do 25,000 workers behind eight agents get a p99 of 100 at 120,000 grants a second, and 300,000 of the burst? If not, are [an agent's packets](where-the-time-goes-on-separate-machines.md#the-answers) still what stops them?
One machine has too few cores for that load. The smallest cluster has five witnesses, two coordinators, eight agents and eight machines of workers.

All 23 were virtual, with 8 cores, an idle round trip of 2 and tunnels between them. They had their roles as they came. Each machine of workers ran one `bench --part` in two processes, with a key for each worker.
There were 3 million records, and 10 s at each rate after 3 s at 60,000. These are all the runs, in their order, each on a new cluster. None had an error or a wrong answer, and all served the 120,000.

| build | at 120,000: a transfer's p50 and p99 at the median part | the worst part's p99 | µs a grant in the workers | thousands served of the burst | cores taken at 120,000: leader; the most from another |
|---|---|---|---|---|---|
| 2bf51f21 | 31, 62 | 1,573 | 164 | 292 | 0.2; 2.7 |
| 7ade035d | 32, 55 | 270 | 191 | 287 | 0.1; 2.3 |
| 2bf51f21 | 39, 104 | 174 | 173 | 273 | 1.3; 2.1 |
| 7ade035d | 38, 96 | 991 | 190 | 268 | 1.3; 3.1 |
| 2bf51f21 | 34, 133 | 174 | 170 | 277 | 0.2; 2.0 |
| 7ade035d | 41, 159 | 195 | 195 | 260 | 0.9; 2.5 |

**The p99 of 100 is met in one run of three, and 300,000 in none. The changes gain a worker 11% of its time here, and no latency that shows beside the hosts' noise.**
The old build did far better than its earlier 300 and 187,000 to 231,000, so that difference is the machines' and the layout's, and not ours. The limit of a transfer here is about 20.

In the burst, the median agent's machine counted 259,000 to 281,000 TCP segments a second in every run, with either build and with four of its cores idle. That is about twice what its jobs need, so we suppose that the tunnel's own are counted too.
The workers' machines had two cores idle. So packets still seem to be the limit, though we did not time the tunnels again. None of the changes saves a packet. More agents would spread them, and `Drop` saves one in five.
