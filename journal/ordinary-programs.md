# An ordinary program on a new cluster

## The problem

A Go program with 16 clients and `GOGC=400`, on a cluster from `up` whose records did not exist yet, had p99s of 30 to 37 ms at 120,000 grants a second, and 68 to 75 in the burst.
`bench` has 12 to 15, and 19 to 29. The aims were 18 and 40. **Both are missed, and the main cause is outside the library.**

That program was not kept, so we wrote `internal/lab/ordinary`, which `scripts/ordinary-program` runs. It has a pool of 25,000 goroutines and a live heap of about 60 MB.
It is slower than the first one was on the same code, so compare its figures only with each other. Times are a transfer's, in ms, on a machine with 32 cores that ran nothing else.

## The causes, one at a time

Each row is one run on a new cluster, before any change: 1 s at 120,000, 6 s more, and 5 s of the burst. The host took under 0.1 cores, unless noted.

| | the first second's p99 | then p50, p99 | p99 away from the program's collections | the burst's p50, p99 | a collection marks for |
|---|---|---|---|---|---|
| as it is | 261 | 9.7, 47 | 15 | 28, 98 | 33 to 42 |
| again, with 0.7 cores taken | 231 | 10.8, 49 | 24 | 42, 127 | 37 to 54 |
| no archive | 259 | 9.7, 47 | 19 | 30, 105 | 37 to 41 |
| the records exist | 607 | 10.1, 43 | 18 | 20, 89 | |
| `GOGC=1600` | 294 | 10.3, **17** | 17 | 31, 93 | 40 to 53 |
| that, and no archive | 233 | 9.5, **16** | 16 | 22, 87 | 34 to 47 |
| `GOMAXPROCS=12` in the program | 106 | 8.9, 36 | 17 | 26, 75 | 26 to 31 |
| a goroutine for each job, with 0.2 taken | 109 | 10.4, **19** | 16 | 67, 1,080 | 6 to 13, and up to 107 in the burst |

These runs started all jobs from one goroutine, which is near its limit in the burst. The program now has four. That changes the measurement, and is no gain.

- **The program's collections make the p99.** One stops its workers for 40 ms, every 2.7 s at 120,000 and every second in the burst.
- **New records cost the burst** about 8 ms of its median, and stopped the shard now and then. Both runs with `GOGC=1600` had a transfer of over 50 ms in the same second, with no collection near.
- **The archive** makes no difference at 120,000. It cost the burst 9 ms of its median in one pair of runs, and nothing in the other.

## Where the time goes

A trial build of the program wrote [a trace](where-the-time-goes.md), once before the changes below and once after. **The host took 1.1 cores from the first and 1.9 from the second,** so the columns show where the time goes, and no gain.
The limit is the main job's: 3.3 ms, and 3.8 in the burst. The quiet runs above are 2.9 and 7 times that.

| before; after | at 120,000: typical | p99 to p99.9 | in the burst: typical | p99 to p99.9 |
|---|---|---|---|---|
| a transfer takes at least | 11.7; 12.7 | 53; 50 | 45; 39 | 145; 142 |
| share that met the program's collector | 0; 0 | **67%; 100%** | 0; 0 | 45%; 45% |
| share that queued for a lock | 0; 0 | 3%; 2% | 4%; 3% | **100%; 98%** |
| a worker to start it | 0.5; 0.5 | **14; 20** | 1.1; 0.9 | 8.7; 7.5 |
| a lock | 0; 0 | 0.8; 0.3 | 0.6; 0.3 | **868; 891** |
| its frame and its batch | 3.7; 3.8 | **22; 14** | 10; 9.4 | 3.6; 4.4 |
| the proposal's, countersignatures' and delivery's ways | 3.1; 3.3 | 6.6; 8.1 | 10; 8.7 | 7.8; 6.9 |
| checks and echoes | 0.9; 0.9 | 1.5; 1.9 | 3.3; 3.3 | 2.5; 2.4 |
| replays and the header | 0.5; 0.5 | 6.1; 2.2 | **13; 9.3** | 8.8; 7.0 |
| the disk | 2.5; 3.1 | 3.3; 3.0 | 4.3; 5.3 | 3.8; 4.5 |
| the client's checks, and its caller's wake | 0.6; 0.7 | 4.7; 8.9 | 2.7; 2.5 | 1.6; 1.7 |

| cores, after: at 120,000; in the burst | computing | sending and receiving | rest of the kernel | waiting for a processor |
|---|---|---|---|---|
| the program | 3.7; 7.1 | 0.8; 0.9 | 0.5; 0.7 | 2.4; 4.0 |
| the leader | 1.5; 1.5 | 0.5; 0.3 | 0.2; 0.1 | 0.2; 0.5 |
| five witnesses | 5.5; 7.2 | 1.2; 0.7 | 1.8; 1.0 | 2.3; 2.7 |
| the archive and the standby | 0.6; 1.4 | 0; 0 | 0.1; 0.2 | 0.4; 0.7 |

At 120,000 the last were last because they met a collection. In the burst they queued for the hottest accounts, which fall behind once a round is over 6.7 ms.

## What changed

### A growing table's memory is made beforehand

The table of records, its indexes and the arena grow by large runs. Making one took up to 48 ms, probably because Go clears memory that it reuses. The first write to each huge page then took 7.
Both happened in the replay. Every node grows in the same batch, so no majority hid that. Now another goroutine makes the next run, once the last is nearly used up.

`BenchmarkGrowth` replays 3 million grants on an empty ledger. These are three runs each, in turns, on four cores of a busy machine.

| | before | after |
|---|---|---|
| the longest batch | 49, 46, 43 | 8.5, 13, 7.4 |
| all that batches took beyond four times the median | 308, 283, 231 | 51, 128, 95 |
| µs a grant, in the median batch | 1.84, 1.86, 1.84 | 1.88, 1.94, 1.84 |

A node takes its next run a quarter of a run sooner, which is 11 MB for the main job's records. An arena's run of 32 MiB is now resident at once, and was brought in as it filled.

### The archive keeps one encoder

All compressed files shared a zstd encoder, which takes turns among a history of 8 MB for each core. On 32 cores `up` so kept 285 MB alive. Each file now has one.
With so small a heap `up` then collected five to ten times a second, so it now tunes its collector as a node does.

| `up` in 7 s at 120,000, one run each | peak MB | page faults | seconds of processor time |
|---|---|---|---|
| before | 262 | 62,000 | 2.5 |
| one encoder | 80 | 20,000 | 2.6 |
| and the node's collector | 129 | 27,000 | 2.1, in an overloaded run |

We had expected a warm encoder to be faster, and it is not. This saves memory, and we showed no gain in latency.

## What stands in the way

**A collection stops a program that has thousands of goroutines.** Go makes each goroutine's first allocation in a cycle pay for 64 KiB of marking. The whole mark is about 400 such payments, and 400 jobs start within 4 ms.
So the workers mark, or wait until the mark is over. Four fifths of it is the scanning of stacks, of which 24,000 are idle in the program's own code. In a profile, over half of all marking was in such payments, most of them for the program's making of a record's name.
So the library can make collections rarer, but not shorter.

To keep them out of the p99 at 120,000, it would have to cut a grant's 945 bytes of garbage to under 400. The rows with `GOGC=1600` show what a cut to a quarter would give: the aim at 120,000, and next to nothing in the burst.

| a grant's garbage, by a profile with 860 bytes | bytes | |
|---|---|---|
| the grant | 330 | A pool of requests behind a small handle could save 230. A stale pointer in one of the session's lists would give one caller another's lock. |
| its share of a delivery | 210 | `Proof` needs it, even after `Release`. |
| its share of a frame's operations | 50 | |
| the copies of `Value` and `Set`, and the draft | 50 | The copies are promised. |
| a ticket's end | 25 | Only reads of records that do not exist could do without. |
| the program's own, and what each frame and delivery costs | 195 | Perhaps half could go. |

All of those together come to a factor of 1.7, which is too little, so we built none. A ballast in the library would meet the aim at 120,000. But it would only overrule the program's own `GOGC`, and [we refused it before](threads.md#the-clients-collector).

**In the burst the shard has no time to spare after such a stop.** A grant on a new cluster takes the replay 1.85 µs in the median batch, where the mean is 1.65 once the records exist. By arithmetic half of the reads make a record, which lapses and is swept away. That sweep is an eighth of the replay.
A small shard also writes checkpoints in a burst, since its log may not pass twice its data. We lifted that bound in one run, from which the host took 5 cores, so we do not know what it costs.

## A program's first second

[An earlier page](replay-at-the-knee.md#a-programs-first-second) found no cause for this. It is the first growth of 25,000 stacks, from 2 KB to 4. A trial had each worker grow its stack before the load began.
The first second's p99 was then 83 ms, most of it a collection, against 221 to 376 in six runs without. The host took 1.8 to 5.9 cores from all of them.
We think that Go first touches a stack's memory under a lock that all threads share, and a new page takes this virtual machine about 12 µs. That would allow some 80,000 growths a second.

It would also explain why a goroutine for each job can collapse. Twice the host took so much that the burst was too much for the cluster. The program then started only 63,000 and 119,000 grants a second, while the pool carried 358,000 and 389,000.

By the sizes of its frames, a call passes 2 KB by about 350 bytes in this program, whose own take 460. Flattening the library's calls would help only programs that are as shallow, so we did not.

## The main job

We tried no lever for its typical transfer, whose aim is 6.6 ms, and **have not timed it at full size** since these changes. The new memory was timed on the whole cluster only while the host took 1 to 6 cores, which compares nothing.
A small form of the main job, with 300,000 records at 60,000 grants a second, ran on 20 cores of a shared machine. It took turns with 7ade035d, and includes the changes for crowds, queues and slow leaders.
The median was 11.7, 11.4 and 10.2 before, and 13.1, 9.9 and 12.5 after. A grant took 190 to 232 µs of processor time before, and 198 to 231 after. That would hide a loss of a tenth.

## Wrong guesses

- That the archive's writes came in bursts. It flushes each MiB.
- That every name which is read stays in the table. Those without a value lapse after 131,072 others.
- That the library's own pointers made a mark long.
