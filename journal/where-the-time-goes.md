# Where the time goes

This is the main job at full size, `workloads/harborline.json`, with all nodes and the load on one virtual machine of 32 cores (AMD family 25) and one disk.

```sh
mkdir /dev/shm/t
LOCKLEDGER_TRACE=/dev/shm/t lockledger bench --workload workloads/harborline.json
go run ./internal/lab/timeline /dev/shm/t
```

Each process notes every step of every batch, and the load notes which batches served each transfer. So each transfer's time is split by what it really waited for.
The tables are one run of bc833239, in which the host took under 0.1 cores. A second quiet run was 8% slower at 120,000 grants a second, and 17% in the burst. The trace's own cost is in the figures.
Four more runs lost 3 to 9 cores to the host, and compare nothing. [Separate machines](where-the-time-goes-on-separate-machines.md) have their own page. Times are in ms.

## The time taken, and the limit

The load arrives at a fixed rate for 25 s, and all of it was served. So the job's time is a transfer's, which is two rounds.

| | typical | p99 | p99.9 | the floor's, in the same turn | the hardware's limit | typical, over that |
|---|---|---|---|---|---|---|
| at 120,000 | 8.6 | 13.7 | 16 | 4.9, 7.3, 11 | 3.3 | 2.6 |
| in the burst of 400,000 | 14.5 | 27.6 | 153 | 6.7, 10.3, 12 | 3.8 | 3.8 |

The **limit** counts only what a round must do in a row, each at about the best speed that we have seen for it alone. It is arithmetic, and not a run.

| | ms |
|---|---|
| five hops, each a write, a wake and a read: client, leader, witness, its peers, leader, client | 5 × 0.1 |
| one write and sync, while four other witnesses do theirs on the same disk | 0.5 |
| half a sync's wait for the next batch, since a disk takes one at a time | 0.25 |
| four signatures made, and six checked that nothing can overlap | 0.35 |
| the leader's replay of one such batch at 0.7 µs a grant. The witness's hides behind its sync | 0.04, and 0.14 in the burst |
| the bytes of parts, which the leader and the client each hash once | 0.03, and 0.15 |
| a round | 1.65, and 1.9 |

The [floor](floor.md) is a bare program that does about that. It has no relays, and checks no certificate's signatures.

## Each phase of a round

These are ms after the batch was cut, as medians over all batches. With five witnesses "half" is the third, which completes a certificate, and 90% is the last.

| | at 120,000: half | 90% | the last | in the burst: half | 90% | the last |
|---|---|---|---|---|---|---|
| the clients have sent their frames | −0.80 | −0.41 | −0.30 | −0.85 | −0.45 | −0.36 |
| the leader has replayed | 0.40 | | | 0.71 | | |
| the witnesses have read the proposal | 0.28 | | 0.47 | 0.53 | | 1.02 |
| checked it | 0.58 | | 0.96 | 0.95 | | 1.67 |
| read enough echoes | 0.53 | | 0.70 | 0.92 | | 1.33 |
| read the header | 0.58 | | 0.76 | 1.04 | | 1.63 |
| begun to replay | 0.72 | | 1.22 | 1.57 | | 3.17 |
| replayed | 1.02 | | 1.62 | 2.30 | | 4.01 |
| begun to write | 1.09 | | 1.82 | 2.38 | | 4.02 |
| synced | 1.78 | | 2.57 | 3.24 | | 5.01 |
| sent their countersignatures | 1.94 | | 2.85 | 3.52 | | 5.42 |
| the leader has a certificate | 2.21 | | | 3.82 | | |
| the clients have read their deliveries | 2.70 | 2.83 | 2.88 | 4.44 | 4.77 | 4.92 |

## What a transfer waits for

Each column is the mean of a band of transfers, over both of their rounds. A round is followed through the witness that completed its certificate, and of two steps that run side by side the second is charged only what it adds.

| | at 120,000: typical | p99 to p99.9 | slowest 0.1% | in the burst: typical | p99 to p99.9 | slowest 0.1% |
|---|---|---|---|---|---|---|
| share that queued for a lock | 0 | 6% | 15% | 1% | 24% | 100% |
| a worker to start it | 0.31 | 0.40 | 0.39 | 0.56 | **4.72** | 0.70 |
| a lock | 0.01 | 0.34 | 1.38 | 0.02 | **10** | **201** |
| its frame, and then its batch | **2.50** | **3.91** | **4.13** | **3.60** | 6.35 | 1.12 |
| the proposal's way | 0.67 | 1.17 | 1.25 | 1.38 | 1.57 | 1.41 |
| checks and echoes | 0.71 | 1.09 | 1.24 | 1.12 | 1.39 | 1.14 |
| replays, its own and those before | 0.18 | 0.38 | 0.39 | 0.97 | 2.16 | 1.11 |
| the header | 0.10 | 0.29 | 0.54 | 0.49 | 3.09 | 0.46 |
| the write before | 0.65 | 1.56 | 1.90 | 1.16 | 0.97 | 1.17 |
| the sync | 1.38 | 1.98 | 2.36 | 1.71 | 1.81 | 1.70 |
| the countersignatures' way back | 0.83 | 1.33 | 1.33 | 1.08 | 1.77 | 1.10 |
| the delivery's way | 0.97 | 1.42 | 1.45 | 1.30 | 2.28 | 1.26 |
| the client's checks, and its caller's wake | 0.35 | 0.66 | 0.72 | 1.11 | 4.27 | 0.98 |

## What the machines were doing

These are threads on average, by the kernel's counts and by the time inside each call to a socket. On one machine a send includes the receiver's half of TCP.

| at 120,000; in the burst | computing | sending | receiving | rest of the kernel | waiting for a processor | on the disk | thousand sleeps a second |
|---|---|---|---|---|---|---|---|
| the load | 5.1; 8.7 | 0.8; 0.8 | 0.1; 0.1 | 0.9; 0.5 | 1.3; 2.2 | | 40; 27 |
| the leader | 1.9; 2.2 | 0.4; 0.3 | 0.2; 0.2 | 0.2; 0.1 | 0.2; 0.5 | | 11; 7 |
| each witness | 1.3; 1.5 | 0.1; 0.1 | 0.1; 0.1 | 0.4; 0.3 | 0.4; 0.8 | 0.67; 0.63 | 13; 9 |

So 20 cores are busy at 120,000, and 24 in the burst. What a node must do in order is far less. In three runs with a million records, a witness's replay was busy for 22% of the time and in the burst for 45%, and its core's turns for 50% and 43%.
The leader's were busy for 22% and 42%, and 37% and 30%. For the rest of a round they wait for the next message, and the witnesses for the disk.

## Why the last were last

- **No witness is slower than another.** Each is last for 17 to 23% of the batches. It is whichever met a queue: at 120,000 on the one disk, and in the burst behind its own replay. No round waits for it.
- **The slowest hundredth at 120,000 met the leader's collector.** In three runs with a million records, 40, 57 and 66% of them overlapped a collection there, against 2% of all transfers. A majority hides a witness's.
- **The slowest hundredth in the burst met the load's collector,** which runs once: 52, 73 and 74% of them, against 1%.
- **The slowest thousandth in the burst all queued for a hot account.** That changes hands once a round, and falls behind while a round is over about 6.7 ms.
- **Stalls are the shared disk's.** In the one run that had [them](stalls.md), while the host took about 3 cores, the syncs of all five witnesses took 10 to 80 ms at once, for 6 s. Meanwhile every node went on writing supplements, at 26 MB a second.

## What was done about it

| the table showed | what changed | what it gained by itself |
|---|---|---|
| The leader's collector made half of the slowest hundredth. | The undo's steps have no pointers, which were 22 MB to scan. | Its share fell from 40 to 66% to 21 to 46%, on another machine, though it now runs more often. |
| Jobs waited for threads that were idle. | [Another thread may take one at once.](round-hand-offs.md) | 3% of the median at 120,000, and 5% in the burst |
| A batch waited for the write before. | [Batches follow the witnesses' pace.](round-hand-offs.md#the-write-before) | 2% at either rate |
| Saves crowded a slow disk. | [They rest.](stalls.md) | A p99 of 24 in place of 61, on an imitated one |

## The table again

These are two traced runs of 0f5147e8, with all those changes, on another machine. **The host took 0.43 and 0.55 cores at 120,000, and 1.0 and 1.1 in the burst.** So only the first column compares with the tables above, and it shows no gain.
[Quiet runs without a trace](figures-0.6.0.md#the-main-job-a-third-time) had a typical transfer of 8.6 and 13.4, which is 2.6 and 3.5 times the limit, and p99s of 13.4 and 24.3.

| | at 120,000 | again | in the burst | again |
|---|---|---|---|---|
| a transfer: typical, p99, p99.9 | 9.2, 14.4, 18 | 9.5, 15.5, 20 | 15.8, 30, 99 | 17.5, 37, 533 |
| after the cut, half and the last of the witnesses have signed | 2.01, 2.86 | 2.07, 3.02 | 3.76, 5.85 | 4.12, 6.42 |
| half, 90% and the last of the clients have read | 2.70, 2.85, 2.91 | 2.81, 2.96, 3.03 | 4.80, 5.16, 5.30 | 5.31, 5.73, 5.90 |
| a typical transfer waits for its frame and batch | 2.9 | 3.0 | 4.0 | 4.4 |
| for the disk | 2.0 | 2.1 | 3.4 | 3.5 |
| for the proposal, the countersignatures and the delivery to travel | 2.6 | 2.6 | 4.1 | 4.7 |
| for checks, echoes, the header and replays | 1.0 | 1.0 | 2.6 | 2.9 |
| cores of all processes: computing, sending, waiting for a processor | 13.0, 1.6, 3.7 | 13.2, 1.6, 4.0 | 18.1, 1.5, 5.6 | 18.2, 1.4, 5.6 |
| p99 to p99.9 that met the leader's collector; the load's | 36%; 0 | 26%; 0 | 12%; 50% | 10%; 48% |

## What stands in the way

- **The disk is a quarter of a transfer, and sets the batches' pace, which is over another quarter.** A sync takes 0.6 to 0.75 ms, while five share one device that takes them in turn. Two writes at once gained nothing, and no copy at all only 4%. Witnesses with disks of their own would not queue so.
- **No other step is much over a ninth of a transfer.** Of twelve safe levers that we timed by the step, none gained over 3% at 120,000.
- **The leader's collector still marks for about 4 ms,** over some 23,000 objects, most of which the program has from its start. Only less garbage makes it rarer.
- **In the burst the p99 is the load's collector,** which still met 46 to 60% of the slowest hundredth. The p99.9 is the hottest account, which needs a round under 6.7 ms and has about 7.
