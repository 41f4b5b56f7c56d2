# Requests of 16,384 records

## The problem

A netting job moves the day's positions of thousands of accounts, and must be all or nothing. A request had at most 256 records.

## Options

| option | verdict |
|---|---|
| Several commits under a lock of the user's own | A crash leaves half, and readers see it. |
| A job that the ledger runs over several batches | It needs stored state for a half-run job, and rules for whoever meets one. |
| **A higher limit, in one batch** | Built. A trial had replayed 10,000 legs in 11 ms, and the target lets a job hold up others for 30. |

The format had room: counts and positions have 15 bits. The limit is a rule, so older batches keep 256. A ledger checks that only for an operation of over 512 bytes, so an ordinary grant pays one comparison.

## What had assumed 256

- **A frame.** 10,000 names of 200 bytes do not fit one, and in the trial that wedged the client: its next small call timed out too. Every client now refuses a request of over 1.5 MiB before it sends anything. The rule counts names, given values and 32 bytes a record, so that four languages can agree on it.
- **Ids** stay at 256, in the ledger too. Each has terms and a look, and no job needs more.
- **The allowance's last request** may be larger, from rules 5 on.
- **Six loops were quadratic:** `Set` in a random order, the agent's check of a commit, and two each in TypeScript and Java. Reading found two. Timing each wrapper found the others, and one mattered:
  TypeScript took so long over 10,000 writes that it missed its renewals, lost its grant, and tried again for ever.
- **The TypeScript verifier** checked the certificate again for each entry of a proof. That took 11 s for this job's 25 MB, and now takes 2. Go takes 0.9.
- **`import` and `bench`** keep their 256, since they have no need to hold others up.

## Figures

A job of 10,000 legs with an id. `BenchmarkNetting` has another client read all the while, and takes its longest call during each job.

These are the ranges of six runs of five jobs each, on a quiet machine of 32 cores. The target for the wait is 30 ms.

| | the job | the other client's wait: median | worst |
|---|---|---|---|
| `Apply`, one shard | 65 to 72 ms | 19 to 37 ms | 58 ms |
| `Apply`, four shards | 64 to 71 ms | 9 to 12 ms | 16 ms |
| `Update`, one shard | 83 to 95 ms | 12 to 19 ms | 28 ms |
| `Apply` through a gateway, one shard | 65 to 73 ms | 13 to 18 ms | 29 ms |
| `Apply` through an agent, one shard | 205 to 217 ms | 14 to 16 ms | 30 ms |
| `Apply` through an agent, four shards | 357 to 583 ms | 12 to 15 ms | 67 ms |

The first row misses the target at worst in every run. It is the first of each run, on a new cluster.

**A third of that job's replay was the growth of lists,** each doubled from a batch's usual size, and the collection that this set off. The ledger now makes their room at once, when it has admitted a request of over 256 records.
`BenchmarkNettingJob` went from 20 to 11 ms on a crowded machine, and from 42 to 29 for a job that makes its records. It allocates 1.3 MB in place of 9.

| `Apply` in one shard, two runs of eight jobs each | the job | the other client's wait: median | worst |
|---|---|---|---|
| before; the host took 1.4 cores from the first | 89, 62 ms | 39, 21 ms | 81, 36 ms |
| after | 55, 55 ms | **15, 16 ms** | 31, 55 ms |

### The first job

The worst job was the first, in all but one of the runs that listed them. It makes 10,000 records in new processes. A trace had its replay at 19 to 22 ms on each node, and that of later jobs at 6 to 14.
It writes 10 MiB that the process has never touched: its part, its undo and its records. Touching that much took a small program 5 to 10 ms in a virtual machine. On huge pages it took under 1 or about 30, which we put down to memory that the host had yet to provide.

| option | verdict |
|---|---|
| Touch some memory when a node starts | Go gives it back within minutes, so it would help only the benchmark. |
| Keep a wide job's room for good | It costs each shard 6 MiB, and leaves out the records. |
| Ask the kernel for all pages in one call | That saved only a fifth. |
| **Have other cores ask for them, while the job runs** | Built. |

These are runs of ten jobs on a new cluster each, in turns, on 32 quiet cores. Times are the other client's longest wait during a job.

| | the first job, ms | the worst of the other nine | the median |
|---|---|---|---|
| before | 36, 34, 32 | 16, 19, 19 | 15 |
| a trial of that | **19, 24, 23** | 15, 22, 15 | 13 to 15 |
| before, with a trace, as the machine's first runs | 32, 31 | 25, 23 | 16 to 17 |
| the trial, likewise | 26, **34** | 20, 26 | 16 |

The trial is the commit "Time a wide job with its memory brought in beside it …". The code differs from it in two ways. It asks for the memory before the job's plan runs, and for that of records only when a wide request names new ones.

That code then took turns with 7340b564 on another quiet machine, for nine runs each.

| | the worst of ten jobs, ms | the median job |
|---|---|---|
| before | 30.3, 30.4, 31.0, 32.5, **34.6**, 35.7, 36.7, 39.5, 41.1 | 14 to 19 |
| after | 26.6, 28.0, 28.5, 28.6, **30.3**, 31.9, 34.5, 38.9, 39.8 | 14 to 17 |

**The target of 30 ms is still missed in five runs of nine,** each time by the first job. The gain is about 4 ms, where the trial's was 11, and the ranges overlap. We do not know whether the machine or those two differences took the rest.
Jobs on records that exist took at most 27 ms, in the runs that show them apart.
What stands in the way is the first job's replay on one thread, which is about twice a later one's. About 3 MiB of its lists are still touched first by that thread.

### The wrappers

Through an agent on the network, with every check, on four cores of a busy machine that the cluster shared:

| | `apply` | `update` |
|---|---|---|
| Python | 0.9 s | 0.8 s |
| TypeScript | 1.5 s | 1.2 s |
| Java | 0.5 s | 0.4 s |
| `lockledger add`, direct, with a proof | 0.6 s | |

## What is left

- A proof shows each entry with its own path and certificate, so it has 2.5 KB a leg. One for chosen records is not built.
- A job that waits for one holder blocks all its other records, as the order of receipts demands.
