# What a replay costs

Seven nodes replay every batch, and a round waits for two replays in a row. On one machine the cores ran out at 400,000
grants a second, and more than half of a witness's time was replay. The aim was half the processor time and half the wall
time. **The first was met. The second was nearly met for batches of 250 operations, and missed for 2,000 and on the cluster.**

## How it was measured

On the 32-core AMD EPYC virtual machine, on 20 cores kept free of other work. Runs of one build differ by up to 15%.

- **Benchmark.** `GOMAXPROCS=6 go test ./internal/ledger -run - -bench Extend -benchtime 600000x` (3d30ee8). It has
  harborline's mix over 3 million records, but no request waits. A figure is for one grant with its release.
- **Cluster.** `lockledger bench` at 250,000 grants a second over a million records, with `perf record -g` on one witness for 4 s.
  The figure is the time sampled under `Ledger.Extend`, and before acec864 also in its helper threads.

| µs a grant | wall before | wall after | processor before | processor after | allocations |
|---|---|---|---|---|---|
| 2 operations a batch | 6.3 | 3.9 | 7.7 | 4.5 | 16 to 8 |
| 10 | 4.2 | 2.6 | 5.1 | 3.3 | 8 to 4 |
| 250 | 1.93 | 1.04 | 3.52 | 1.13 | 1 |
| 2,000 | 0.97 | 0.98 | 2.84 | 1.01 | 1 |
| 500, each from another session | 2.38 | 1.84 | 6.54 | 2.01 | 3 to 2 |
| on the cluster | 2.1 | 1.8 to 2.0 | 3.6 | 1.8 to 2.0 | |

Before is 3d30ee8 and after is fe6bf4c. A whole witness went from 5.9 to 4.7 µs a grant. Nearly all of that came with acec864:
the later steps made rounds shorter, so batches became smaller and more numerous. A batch of two operations takes 4 µs in a round
of milliseconds, so replay is not what limits a hot record.

## The steps

| step | commit | 250 operations, wall µs | cluster, µs | |
|---|---|---|---|---|
| eight lanes and spinning helper threads | 3d30ee8 | 1.93 | 3.6 | |
| hash two messages at once | 4be88b2 | not timed alone | | an entry's hash: from 162 to 54 ns |
| one thread; a pipeline prefetches each place four operations ahead | acec864 | 1.15 | 2.56 | 0.64 of that was in the prefetch instructions |
| prefetch for 64 operations at once | 94dad45 | 1.10 | 2.15 | |
| prefetch ahead of appends; no value for a reader's release | 51e4936 | 1.08 | 1.97 | the appends stalled as before, so that half went again |
| pages of 1 MiB, so that their tables stay in the cache | 03549ce | 1.15 | 1.97 | nothing, but see the memory |
| ordinary loads in place of prefetch instructions | 03549ce | 1.04 | 1.79 | and no assembly for it |
| clear the next 4 KiB of a part before writing there | not committed | 1.13 | 1.84 | the stall moved into the clearing |
| groups of 192 | not committed | 1.08 | 2.13 | against 1.97 just before |
| write parts in place, with a guessed size, and copy nothing | not committed | 1.20 | 1.82 | against 1.26 and 1.92 just after; 50 to 75% more allocation |

**One thread won.** It is as fast as three were, at a third of their processor time. Steps are no longer queued, so nothing has to be
flushed before a record is read, and a session's backlog is exact where it was an estimate. The price is a ceiling: one shard
replays 500,000 to a million grants a second, however many cores there are.

**Hashing.** A grant and its release are ten SHA-256 blocks: three for each entry and two for each entry's node in the tree. The SHA
instructions of one message wait for each other, so a second fits between them. A timing model of sixteen lanes in AVX-512 took 52 ns
against the pair's 54, and would run on fewer processors. The format stayed: an entry has two hashes and a name, and 159 bytes
cannot become the 119 that would save a block. Workers now trust this assembly too. It is tested against `transparency-dev/merkle`
for every pair of lengths, and the build tag `purego` leaves it out. It was taken out again in 42c2473: see [round.md](round.md).

**Prefetching.** A small C loop prefetched four lines at random in 1 GiB, with 80 ns of other work for each place. Added time, in ns:

| places issued together | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| huge pages | 91 | 23 | 23 | 15 |
| small pages | 249 | 72 | 44 | 36 |

So a prefetch that misses the TLB is not free, and only neighbours overlap. In groups, though, the profile still showed misses on
lines that had been prefetched, and those went away with ordinary loads. We infer that the processor drops prefetches when it has many.

What is left on the cluster, of 1.8 µs: fetching records 0.43, writing and copying parts 0.29, hashing 0.26, and nothing else above 0.05.
The cluster takes nearly twice the benchmark's time. Hashing is only a tenth slower there, so we put that down to caches that go cold between batches.

## Memory

`go test ./internal/ledger -run - -bench Snapshot -benchtime 3x -records N`, with a node's collector setting:

| records of 128 bytes | peak resident | a whole snapshot |
|---|---|---|
| 3 million | 1,385 MiB | 0.32 s, 300 bytes a record |
| 30 million | 13,641 MiB, 9.85 times as much | 3.1 s |

That is a ledger alone, which is filled and then saves three snapshots; a node adds its links and its log's buffers.

`workloads/large-values.json` has 1.3 GB of 64 KiB values. One run each:

| | largest node, MiB | flat out, grants/s | p99 to a read's grant then, ms |
|---|---|---|---|
| 2a24090 | 4,257 | 4,144 | 176 |
| tighter arena; bounded queue (9a8f671) | 2,253 | 3,468 | 365 |
| a read copies no long value (fe6bf4c) | 2,014 | 6,291 | 125 |

- **The arena** wasted half its space on such values: with its name one was rounded up to 72 KiB, and a page of 128 KiB held only one.
- **The queue.** A record that changes during a checkpoint is saved first, and those copies left at the checkpoint's pace however fast
  they came. Above 32 MiB they now leave as fast as the disk takes them, and above 128 MiB the node takes no batch, so the bound is that
  and one batch. Giving the checkpoint up would also bound it, but under steady load none would ever finish.
- That alone made reads wait for the disk. For a value of 4 KiB or more, the snapshot now keeps only the record's 216 bytes, until
  the value is replaced or the walk reaches it.

A snapshot's bytes were left alone. Dropping the value's hash and an idle lock's zeros would save a fifth, and each load would hash every value.

## Wrong guesses

- That a pipeline of prefetch instructions would hide the misses. It was the slowest of the three ways, and the benchmark hardly showed it.
- That the 4.4 GiB were mostly the checkpoint's queue. By arithmetic, 1.3 GB were the arena's rounding.
- That with the spinning gone, one thread would also halve the wall time.
