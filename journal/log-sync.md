# Making the log's sync short

A witness syncs once in every round, so the sync is in every grant's latency. Five witnesses share one disk in the
benchmarks, with the checkpoints of seven nodes.

All figures are from a 32-core AMD EPYC virtual machine with one virtio disk, on ext4 without a journal and mounted with
`discard`. Other programs used the machine too. Medians repeat within about 20%. A p99 does not: the same idle case gave
1.1 ms in one run and 4.7 ms in another. Each figure is one run unless two are given. A disk with a journal or without
`discard` was not measured.

## How to write

`BenchmarkSync` in internal/store/diskbench (6aa5da0, `-benchtime 800x`): five writers, back to back, p50 / p99 in µs.

| way | 4 KiB | 64 KiB | 200 KiB |
|---|---|---|---|
| append | 777 / 2,025 | 1,065 / 2,050 | 1,974 / 5,359 |
| into `fallocate`d space | 621 / 3,678 | 780 / 1,753 | 1,193 / 5,158 |
| **over written blocks** | 351 / 727 | 491 / 1,231 | 754 / 1,701 |
| `O_DIRECT`, append | 681 / 2,787 | 763 / 1,528 | 1,072 / 1,917 |
| `O_DIRECT`, `fallocate`d | 577 / 2,062 | 724 / 1,450 | 1,099 / 2,155 |
| `O_DIRECT`, written blocks | 357 / 805 | 475 / 1,136 | 794 / 1,541 |
| `O_DIRECT` and `O_DSYNC`, written blocks | 348 / 628 | 513 / 1,197 | 636 / 1,054 |

Written blocks halve the time. `fallocate` gives only part of that, as the first write to a block still changes the
file's metadata. Direct I/O ties except at 200 KiB, where it gains 0.1 ms with `O_DSYNC`. It would send every standby's
read to the same disk, or need a cache of our own. So the log uses the page cache and `fdatasync` over written blocks.

## Where written blocks come from

Reusing dropped segments is free, but nothing is dropped in the first 10 minutes or 2 GiB. Until then the store writes
zeros, which doubles the log's bytes. `BenchmarkLog` (c6e07c0) asks whether that eats the gain: five logs, up to 1,000
writes a second each, p50 / p99 in µs. The plain file uses `fsync`.

| | 4 KiB | 16 KiB | 200 KiB |
|---|---|---|---|
| appending to a plain file | 578 / 884 | 624 / 1,853 | 1,104 / 4,380 |
| store, writing zeros ahead | 361 / 1,147 | 360 / 831 | 848 / 2,581 |
| the same, with a reader every 10 ms | 370 / 897 | 395 / 2,872 | 983 / 3,046 |
| store, reusing segments, with a tiny checkpoint every 200 ms | 335 / 604 | 405 / 3,840 | 687 / 3,516 |

Zeros still win about a quarter of a millisecond at the median. The p99 column is mostly noise.

The zeros go out in steps of 256 KiB, driven by the progress of the log and not by a timer. The next segment has its
name and header on disk before it is used, so the write that moves to it does no more than any other. If it is not
ready, the current segment grows at the speed of appending. Segments double from 64 KiB, so 56 idle stores take 3.5 MiB.

## Checkpoints and deletions beside the log

From here on a stall counts once for each millisecond that it lasts, as it does for requests (so does the table above).
Counted once, a stall of 400 ms would not reach the p99 at all.

`BenchmarkCheckpoint` (c6e07c0): seven nodes write 384 MiB each, beside five logs of 16 KiB batches.

| checkpoint | takes | log p50 | p99 | worst |
|---|---|---|---|---|
| none | | 0.45 ms | 1.1 ms | 2.3 ms |
| plain writes, then `fsync` | 2.3 s | 10 ms | 361 ms | 448 ms |
| `sync_file_range` every 256 KiB, unpaced | 2.3 s | 0.90 ms | 2.9 ms | 7.0 ms |
| the same at 128 MiB/s | 3.2 s | 0.64 ms | 2.4 ms | 13 ms |
| **at 64 MiB/s** | 6.0 s | 0.40 ms | 1.4 ms | 6.9 ms |
| at 32 MiB/s | 12 s | 0.42 ms | 1.4 ms | 6.7 ms |

Keeping the disk's queue short matters far more than the rate, and costs no time. At 64 MiB/s the median is back to
normal, and a gigabyte takes 15 s, which leaves room in the 30 s allowed for refilling an empty disk.

`BenchmarkDelete` (75bab7d): the seven nodes then drop those files.

| deletion | log p99 | worst |
|---|---|---|
| unlink | 117 ms | 155 ms |
| truncate 4 MiB every 10 ms (6aa5da0) | 6.6 ms | 8.6 ms |
| 1 MiB every 10 ms | 3.0, 2.6 ms | 6.8, 7.0 ms |
| 256 KiB every 3 ms | 11, 1.8 ms | 32, 7.1 ms |

The wrong guess was that small steps would make deleting harmless. Even at 1 MiB it hurt more than writing the
checkpoint had. So since 256d1e8 the next checkpoint is written over the one before last, and a steady load frees
nothing. The price is that the second checkpoint's space stays in use; the peak is the same. Steps of 1 MiB remain for
files that do not fit.

`BenchmarkCheckpointCycle` times a whole cycle of writing and dropping, before and after that commit. The log's p99 was
1.4 and 3.5 ms with deletion, and 1.7 and 1.4 ms with reuse (0.7 ms with no checkpoint). Those ranges overlap, so over a
whole cycle the gain is likely but not shown. Reuse stays because it removes the one operation that was seen to stall
the disk for long.

## Telling a torn end from damage

Writing over old blocks means that the file's length no longer marks the end, and that old records lie beyond it.

- Every record starts with a random salt that belongs to one use of one file. A counter would do against old records,
  but workers choose the bytes of values, and could plant a record in one.
- Every record says how much of the file was synced before it. After a bad record, recovery searches the rest for the
  salt. A valid record proves damage only if it says that the bad one was synced, since power loss may keep the late
  blocks of a write and lose the early ones.
- That leaves the last write, often a vote. So after each sync the store writes a 33-byte end record, unsynced. It
  survives a kill, and a power loss that comes after the kernel's write-back.
- Open truncates the torn end. Otherwise its later records could line up behind the records of a second torn write.
- Open writes the last write again before it syncs, in case an earlier sync failed and left pages marked clean.

The end record later became [a file of its own](bugs/damaged-last-sector-unnoticed.md), and then [a second copy of each write](one-sync.md).

Records are packed, so a write rewrites the block that the last one ended in. That relies on a sector being left old or
new. Padding to 4 KiB would not, but makes a small batch ten times its size on disk.

The fault tests passed at their first run, which proved nothing, so 14 safeguards were removed one at a time: each of
seven syncs, the salt check, the end record, the search for later records, the truncation, the rewriting, the vote in a
segment's first record, and the index's note of a cut. The tests caught 13. Without the truncation all still passed:
random sizes too rarely line up on sectors twice running. `TestTornWriteStaysDropped` (b16a7c2) catches it.

## The marker

One `pwrite` to a file in /dev/shm takes 1.3 µs. A shared mapping would be faster, but a kill can interrupt a copy, so
it would need two slots. It was not built.
