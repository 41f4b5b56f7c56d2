# Why the replay is slow in a burst

## The problem

[Express steps](express.md) had left a grant at 1.6 µs in the burst, where the aim was 1.15. A benchmark on an idle core took half of that.
The leader and the witnesses replay for 65% of the burst, and each 0.1 µs was put at 0.6 ms of a round.

## How we measured

- **Recorded logs.** A witness wrote down the batches of real runs of eight workloads. Builds then replayed one log in turns on one core, a batch each, and checked every root. That repeats to 1%, even on a crowded machine (Intel, with AVX-512).
- **Instructions.** No machine had counters, so `callgrind` counted them on the same logs.
- **One cluster, several builds.** Each witness ran another build, on a machine of 32 virtual processors (AMD, with no AVX-512) that ran nothing else. That repeats to about 3%.

## Two guesses

**The first was cold caches.** The executor sleeps between batches and wakes on another core, and we counted 36 lines of memory for a grant. If that were the cause, spinning should halve the time.

| a witness's replay, µs a grant, three runs | at 120,000 | in the burst | flat out |
|---|---|---|---|
| the start | 3.26, 2.55, 2.60 | 1.69, 1.71, 1.70 | 1.56, 1.39, 1.50 |
| the first five commits below | 2.50, 2.39, 2.71 | 1.63, 1.67, 1.66 | 1.50, 1.37, 1.53 |
| those, without their hints for writes | 2.49, 2.62, 2.58 | 1.75, 1.75, 1.71 | 1.61, 1.37, 1.47 |
| those, and an executor that spins for four times its last batch | 2.74, 2.40, 2.38 | 1.56, 1.51, 1.56 | 1.52, 1.30, 1.36 |
| those, and all of the heap on huge pages | 2.81, 2.42, 2.45 | 1.72, 1.71, 1.70 | 1.47, 1.40, 1.48 |

The host took 0.58 of a core in the first run, and under 0.3 in the others. Spinning gains 7%, and with it on every node the round did not change. Flat out, where the executor never sleeps, a grant took 1.4 to 1.5.

**The second was instructions.** The virtual processors are threads of shared cores, and the burst keeps three quarters of them busy. So the replay has half a core, and no idle time in which extra instructions are free.
A grant with its release took 4,670 instructions besides its hashing. They were 58 calls, each of which costs Go 25 to 30 instructions for its frame and for saving and loading registers.

## The roofline

| for a grant with its release | at the start | now | least |
|---|---|---|---|
| blocks of SHA-256, at 28 ns in pairs | 5.8 | 5.8 | 5.8 in this format |
| places at random, at 46 to 111 ns | 3, and 2 marks | 3 | 2.2 |
| other instructions | about 4,450 | about 2,850 | about 1,300, by our count of a loop with no call |

The counts leave out about 250 to 350 that `callgrind` adds, since it has no SHA instructions.

## The design

- **Runs.** A frame's plain operations are listed in arrays that have no pointer, and run in one loop. Those are releases, and `Acquire`s and `Get`s with no id or nonce. The limits are checked once for a run, for the most that it could add.
  A request with a record that is locked, absent or long goes to the express or general steps, untouched. So this is a third way to take one step, in 100 lines, and the tests that compare the other two compare it too.
- **Entries are hashed where they lie.** The assembly sets an entry's last nine bytes to the padding as it reads them.
- **Sixteen messages at once,** where the processor has AVX-512.
- **Hints for writes.** The undo, the parts and the feed's notes are written ahead into memory that the core lacks. `PREFETCHW` asks for it 768 bytes early.
- **A record is marked for supplements once,** and not at each step.

## What each change gained

These are recorded logs on the crowded machine. Each figure is the time after the commit, as a share of that just before it.

| commit | the main job | half transfers | others |
|---|---|---|---|
| "Hash sixteen short messages at once with AVX-512" | 0.93 | | only writes 0.91, `Apply` 0.94 |
| "Ask for the room of a batch's lists before it is written" | 0.93 | 0.95 | only writes 0.99, warm records 0.96, many records 0.96 |
| "Mark a record for supplements only at its first step" | 0.98; with supplements 0.90 | 0.98 | |
| "Fetch the tickets that a contended step will meet" | 1.01 | 1.01 | warm records 0.93, many records 0.94, netting 0.96 |
| "Keep a busy session's ring of requests between its bursts" | 0.97 | | only writes 0.97, warm records 0.97 |
| "Copy hashes and entries without calls, …" | 0.97 | 0.99 | |
| "Take runs of plain operations in loops that call little" | 0.90 | 0.95 | |
| "Hash entries where they lie" | 0.97 | 0.98 | |
| "Store a write with fewer look-ups, …" | 1.00 | 0.99 | `Apply` 1.00, since it also hashed once too often |
| "Take express steps on the free records of a firm request" | 0.99 | 0.99 | many records 0.94, netting 0.94 |
| "Take plain steps on any short value, wherever it lies" | 0.98 | | 20,000 records 0.94, uneven values 0.94 |
| "Hash a group's ids together, and each once" | | 1.00 | `Apply` with ids 0.94 |
| "Fetch the places of a group's new lone tickets, …" | 0.96 | 0.99 | 1,000 clients 0.99 |

## In a cluster

Each witness ran one of five commits, and the leader the last. The first run compares nothing between clusters, since the host took 1.6 cores; the others had 0.37 and 0.24.

| µs a grant, up to the commit | at 120,000 | in the burst | flat out |
|---|---|---|---|
| "Keep a busy session's ring …" | 3.09, 2.50, 2.67 | 1.65, 1.62, 1.66 | 1.56, 1.45, 1.37 |
| "Copy hashes and entries without calls, …" | 2.52, 2.39, 2.67 | 1.64, 1.61, 1.69 | 1.54, 1.39, 1.33 |
| "Take runs of plain operations …" | 2.98, 2.27, 2.37 | 1.48, 1.46, 1.48 | 1.37, 1.32, 1.22 |
| "Hash entries where they lie" | 2.02, 2.52, 2.33 | 1.54, 1.45, 1.53 | 1.31, 1.25, 1.27 |
| the last | 1.86, 2.06, 2.46 | **1.40, 1.41, 1.41** | 1.25, 1.23, 1.14 |
| the leader, which notes no feed | 2.11, 2.01, 2.26 | 1.36, 1.25, 1.27 | 1.20, 1.13, 1.10 |

So a witness went from 1.70 to 1.41 µs, and **the aim of 1.15 is missed.** A third fewer instructions took off a seventh of the time, so the second guess was only half of the cause. Copying without calls and hashing in place gained nothing here by themselves.

The two quiet runs had burst p99s of 32 and 37 ms and p99.9s of 137 and 590, and carried 604,000 and 652,000 flat out. Four of their five witnesses ran earlier commits, and the floor did not run, so those say little of the whole.

| other loads on a million records or fewer, a witness before and after the last eight commits | at 120,000 | in the burst | flat out |
|---|---|---|---|
| `half-transfers` with Zipf 0.3, the mean of three runs | 2.74, 2.49 | 1.86, 1.68 | 1.97, 1.73 |
| `only-writes` | 3.24, 2.81 | | 2.25, 2.14 |
| `warm-records` | 2.87, 2.48 | | 2.84, 2.68 |
| `many-records` | 2.02, 1.81 | | 1.88, 1.68 |
| `netting` | 1.86, 1.54 | | 1.74, 1.62 |
| `uneven-values` | 2.71, 2.38 | | 1.86, 1.68 |
| `apply-harborline` | 1.82, 1.49 | | 0.78, 0.65 |

All but the first ran once. `half-transfers` had p99s of 21, 19 and 18 ms at 120,000, and 45, 43 and 60 in the burst, with two of five witnesses on the last commit.

## What lost

These were a few lines each in a trial build.

| | the main job |
|---|---|
| Writing each part straight into its own new memory | 1.07. That memory is cleared first, and must be too large. |
| No copy of a finished part, as an unsafe bound | 0.97 |
| No copy of an entry for the undo, as a bound | 0.96. So no smaller undo was built. |
| Copying a part with `make`, which clears no spare room | 1.00 |
| Hints for a group's cells or first records, before the waiting entries are hashed | 1.01 |
| Profile-guided compilation | 0.96 here. It [had lost in a cluster](round.md), and needs a profile that is kept fresh. |

## Not built

- **A release that touches no record.** A shared grant could leave its record with the release's entry at once, and keep the old `Prev` in its lone ticket. But the next grant must then look at that ticket to learn that it has ended, which is nearly the miss that was saved.
  By the profile it would gain about 5%, and every reader of a held record would have to turn its entry back.
- **Hand-offs that wait for their hashes.** A waiter's grant needs the hash of the commit before it, so those are hashed one at a time: 11% of a replay of warm records. Parts, the undo and the contested grants would all need mending afterwards.
- **Seats for a crowd.** With 1,000 clients, over two fifths of the replay is for frames and parts, and no function has over 5%.

## Wrong guesses

- That the burst's replay was twice as slow as the one flat out. That figure did not repeat.
- That `TestAgreesWithNaiveReference` had found a fault of ours at seed 45. It failed before these changes too: the reference lacked a rule of evictions.
- That the fetch ahead could overlap with hashing. It lost for the third time.
- That the random tests would cover plain steps. The first version wanted a value beside its record, and a table's first runs have no room for one. So it ran in no test, and in no small shard.
