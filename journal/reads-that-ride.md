# A crowd's reads ride with its writes

## The problem

With 250 clients at 120,000 grants a second, a transfer's p99 was 45 to 49 ms, against 14 with 16 clients. With 2,000 at 80,000 it was 92 to 99. The targets were 28 and 60.

All runs here had a quiet machine with 32 virtual cores (AMD EPYC, without IFMA), 500,000 records with Zipf 0.5, and 25,000 workers. The 250 clients ran in four processes, and the 2,000 in eight, with Go's default collector.
Times are ms, and brackets have the cores that the host took. Over 0.5, a figure compares nothing.

## Where the time went

The limit is 3.3 ms, [counted as for the main job](where-the-time-goes.md#the-time-taken-and-the-limit). A crowd adds nothing that a round must do in a row, as long as there are cores for its frames.
These are traced runs, with the trace's own cost. Each cell is the mean for the typical transfers, and then for those from the p99 to the p99.9, over both rounds.

| | 250 before [0.1] | 250 now [0] | 2,000 before [0.1] | 2,000 now [0] |
|---|---|---|---|---|
| a typical transfer, and the p99 of the trace | 22.7, 52 | 9.3, 21 | 53, 139 | 16.0, 57 |
| typical, over the limit | 6.9 | 2.8 | 16 | 4.8 |
| a worker to start it | 1.2, 12 | 0.5, 5.0 | 2.8, 20 | 1.0, 14 |
| a lock | 0.1, 1.8 | 0, 0.2 | 0.2, **73** | 0.1, 0.7 |
| its frame and its batch | **6.8**, 14 | 2.4, 5.0 | **15**, 19 | 3.3, 12 |
| the proposal's way | 1.6, 2.1 | 0.8, 1.1 | 3.4, 4.2 | 1.4, 2.0 |
| checks and echoes | 1.8, 2.4 | 0.8, 1.0 | 3.7, 3.6 | 1.4, 2.2 |
| replays | 1.2, 1.3 | 0.2, 0.4 | 2.5, 3.6 | 0.8, 1.1 |
| the header | 0.4, 1.3 | 0.2, 0.3 | 1.5, 2.4 | 0.2, 1.0 |
| the write before | 1.2, 1.5 | 0.5, 0.5 | 1.6, 1.8 | 1.0, 1.2 |
| the sync | 1.7, 1.7 | 1.5, 1.4 | 2.3, 2.4 | 1.6, 1.7 |
| the countersignatures' way back | 2.0, 3.0 | 0.8, 1.0 | 5.7, 6.6 | 1.5, 2.9 |
| the delivery's way | 3.2, 4.8 | 1.3, 1.7 | 9.5, 11 | 2.7, 4.4 |
| the client's checks, and its caller's wake | 1.6, **13** | 0.4, **6.2** | 4.8, **28** | 1.3, **23** |
| share that queued for a lock | 1%, 7% | 0, 2% | 1%, 53% | 3%, 5% |
| share that met a client process's collection | 20%, 92% | 8%, 99% | 30%, 89% | 7%, 89% |
| after the cut, half and the last of the witnesses have signed | 3.8, 7.2 | 2.0, 3.0 | 7.6, 13 | 3.1, 5.7 |
| half, 90% and the last of the clients have read | 6.1, 7.6, 8.9 | 3.0, 3.3, 3.5 | 14, 19, 26 | 4.9, 6.4, 7.6 |
| cores of all processes: computing, sending, receiving, waiting for a processor | 17.7, 2.5, 1.3, 7.9 | 15.3, 2.1, 1.1, 4.3 | 19.2, 2.8, 1.0, 9.0 | 17.6, 2.5, 1.0, 8.6 |
| thousand sends a second by the leader | 39 | 30 | 45 | 41 |

Before, every step that needs a processor took two to four times as long as now, and the sync hardly longer. So the machine was full, and no one stage was slow. Now the slowest transfers are those whose own process was collecting garbage.
"Before" is 7ade035d. "Now" also has the other changes of that day, such as cheaper clock readings. The variants below were switched within one build.

## Options

**Bounds first.** These had reads wait for two rounds, and are one run each with 250 clients. "Time bounds for a crowd behind switches" has them, as a patch.

| | a transfer's p50, p99 | |
|---|---|---|
| as it was | 23.3, 47.6 [0.3] | |
| reads wait for two rounds | 14.2, 33.8 [0.4] | the commit "Let a crowd's reads ride with its writes" |
| that, and no relays at all | 13.6, 29.4 [0.5] | only a bound, and a small one |
| that, and offers 6 ms later | 16.1, 38.4 [0.5] | no gain |
| that, and no collection in any process | 42, 69 [0.5] | we think that fresh memory costs a virtual machine more than collecting |
| reads wait for 27 ms | 10.5, 25.3 [0.1] | the lead that we followed |

The processor's profile was flat. In a client, system calls took 23%, certificates 15, the scheduler 10 and signing 6. In a witness, system calls took 31% and the replay 14. In the leader, system calls took 28% and frames' signatures 22.
Nearly all of that is paid by the frame. So only fewer frames could gain much, and the time that they saved came back several times over, since it shortened every queue for a processor.

**How long to wait.** Six variants took turns within one cluster, for 2.5 s each. "Time a crowd's waits behind switches" has them, as a patch. These are the runs from which the host took nothing: one with 250 clients, and two with 2,000. All have [four lanes](signatures-in-lanes.md#four-lanes-of-avx2).

| reads wait for up to | 250: a transfer's p50, p99 | a read's, to its grant | 2,000: a transfer's | a read's |
|---|---|---|---|---|
| 2 rounds and 55 ms | 12.0, 26.4 | 7, 22 | 44, 102; 44, 133 | 28, 104; 29, 124 |
| that, and the leader hurries readers, as in all below | 12.2, 28.2 | 7, 22 | 42, 90; 72, 145 | 26, 94; 47, 135 |
| 4 rounds and 55 ms | 10.1, 23.6 | 6, 25 | 27, 82; 27, 82 | 20, 79; 22, 86 |
| 4 rounds and 110 ms | 10.1, 25.1 | 7, 26 | 28, 90; 27, 90 | 23, 100; 19, 82 |
| **8 rounds and 110 ms** | 9.3, 19.7 | 6, 36 | 16, 59; 16, 54 | 21, 116; 16, 94 |
| that, even if no company is likely | 9.3, 20.2 | 6, 36 | 16, 51; 15, 50 | 16, 91; 15, 114 |

So the typical read gets its grant *sooner* by waiting longer, since the round shrinks by more than the wait grows. The last row would make a client with one call a second wait for nothing, so it lost.
The earlier rule, [which waits by the length of the queue](crowd-pacing.md), needs a queue to act on, and so keeps one. This one goes by the sessions in a batch. It ends by itself once a batch has 16 or fewer, which is about 14,000 frames a second.

## What a long wait could break

| | what prevents it |
|---|---|
| A write waits behind a reader whose release is riding. With 2,000 clients, 70% of the slowest transfers had queued for a lock even with the shorter wait. | The leader sends that reader a `Hurry`. It is a hint without a signature, since it can only make a frame leave sooner. In the simulator it took the slowest such write from 55 ms to 20, against 17 with no riding. It needs rules 6 and a direct link, so without those the wait stays at two rounds. |
| A write across shards begins with a read, which rides. Others pass it, and its client records that against an honest leader. | Only calls that do nothing but read may ride. The release of an exclusive lock may not. |
| A read with a deadline of 50 ms fails, where it used to succeed. | A call rides for at most a quarter of its time. Such a call also starts a turn of the session, which other reads do not. |
| A program with four callers waits for a fifth call that cannot come, and gets an eighth of its rate. | A frame leaves once as many calls wait as have lately been under way at once. |
| An overloaded session sends one window in eight rounds. | Nothing rides while the window is full. |

We first meant to guess busy records from the last send time in a grant, which needs no message. By arithmetic, that would have hurried 15% of all releases to cover 60% of the waiting writes. `Hurry` covers all, and hurries under 1%. We did not build it.
A count of the calls under way that decays with each frame would ratchet down, since leaving early caps what it sees. So it is the highest of the last 2 to 4 s.

## What it gained, and what it cost

The two builds took turns, each run on a new cluster: 2 s at half the rate, or a quarter with 2,000 clients, and then 5 s at the full rate. Cells are a p50 and a p99.

| | before | now |
|---|---|---|
| 250 clients: a transfer | 28, 57 [1.3]; 22, 49 [0.2]; 33, 67 [2.5]; traced, 23, 52 [0.1] | **10.5, 24** [0.2]; 11.9, 30 [0.9]; **9.9, 22** [0.1]; traced, 9.5, 22 [0] |
| a read to its grant, and to its release's answer, in the quietest | 12, 34; 23, 50 | 6, 37; 12, 58 |
| 2,000 clients: a transfer | 67, 197 [0.6]; 53, 203 [0.1]; 62, 205 [0.6] | 20, 108 [0.6]; 18, 130 [0.3]; **17, 113** [0] |
| a read, likewise | 31, 406; 61, 582 | 14, 215; 68, 393 |
| records of overtaken writes in a run, with either crowd | 211 to 453 | 0 to 5 |

We did not tune to the loads below. Each is one run, from which the host took 0.4 cores at most.

| | before | now |
|---|---|---|
| 2,000 clients at 40,000: a transfer; a read to its grant; to its release's answer | 51, 113; 29, 158; 56, 266 | 18, 76; 15, 104; 76, 186 |
| 250 clients with four callers each, flat out: grants a second | 67,000 | 85,000 |
| 250 clients flat out | 388,000 | 436,000 |
| one record with 50 writers beside 250 clients at 120,000: its hand-offs a second | 90 | 184 |
| the other transfers there, from the cluster's first call | 27, 82 | 12, 108 |
| 16 clients in 16 processes at 120,000, and at 300,000, where nothing rides | 11.7, 20; 16.4, 28 | 9.3, 16; 12.4, 21 |
| the drill `overload`, likewise: share of the capacity in the worst 2 s | 89% | 76% |

The drill has at most 16 clients. Its earlier runs lay [between 75 and 90%](overload-first-moments.md#the-scenarios-as-they-are), so one pair shows nothing either way. No run of `bench` left any evidence, and the drill had no finding or report.

**The price is paid by reads.** With 250 clients their p99 is a tenth to a sixth longer. With 2,000 the typical `Release` waits up to a third longer for its answer, and a shared lock that no write waits for is held that much longer.
A leader that feigns a crowd, or sends no `Hurry`, can so keep a write behind a reader for 110 ms. The write keeps its place. We did not time separate machines.

## What stands in the way

**The target for 250 clients is met, and that for 2,000 is not:** its p99 is 108 to 130, against 60.

- Once the load is steady, the p99 is 54 to 59, in the variants above. The trace of a run whose report had 120 also gives 57. Its window begins only when the load has noted the phase, so we think that the rest is the phase's first moments.
  The load then grows fourfold, 2 s after the clients' first calls. Sessions need several frames to learn of the crowd and of their own pace, and at about that time the leader builds a table for each of 2,000 keys. We did not tell those apart.
- Of the steady tail, 89% met a collection in the client's process. Calls then wait 49 ms to start, to be framed and to wake, against 6. Each process has 3,000 workers and 1,750 links.
- The machine is still full: 21 cores compute or use sockets, and 8.6 threads wait for one. A write's two frames, five relays and two certificates can wait for no company.
