# A crowd's reads ride with its writes

## The problem

With 250 clients at 120,000 grants a second, a transfer's p99 was 45 to 49 ms, against 14 with 16 clients. With 2,000 at 80,000 it was 92 to 99. The targets were 28 and 60.

All runs here had a quiet machine with 32 virtual cores (AMD EPYC, without IFMA), 500,000 records with Zipf 0.5, and 25,000 workers. The 250 clients ran in four processes, and the 2,000 in eight, with Go's default collector.
Times are ms, and brackets have the cores that the host took. Over 0.5, a figure compares nothing.

## Where the time went

The limit is 3.3 ms, [counted as for the main job](where-the-time-goes.md#the-time-taken-and-the-limit). A crowd adds nothing that a round must do in a row, as long as there are cores for its frames.
These are traced runs, with the trace's own cost. Each cell is the mean for the typical transfers, and then for those from the p99 to the p99.9, over both rounds.

TABLE

## Options

**Bounds first.** These had reads wait for two rounds, and are one run each with 250 clients. "Time bounds for a crowd behind switches" has them.

| | a transfer's p50, p99 | |
|---|---|---|
| as it was | 23.3, 47.6 [0.3] | |
| reads wait for two rounds | 14.2, 33.8 [0.4] | landed first |
| that, and no relays at all | 13.6, 29.4 [0.5] | only a bound, and a small one |
| that, and offers 6 ms later | 16.1, 38.4 [0.5] | no gain |
| that, and no collection in any process | 42, 69 [0.5] | we think that fresh memory costs a virtual machine more than collecting |
| reads wait for 27 ms | 10.5, 25.3 [0.1] | the lead that we followed |

The processor's profile was flat. In a client, system calls took 23%, certificates 15, the scheduler 10 and signing 6. In a witness, system calls took 31% and the replay 14. In the leader, system calls took 28% and frames' signatures 22.
Nearly all of that is paid by the frame. So only fewer frames could gain much, and the time that they saved came back several times over, since it shortened every queue for a processor.

**How long to wait.** Six variants took turns within one cluster, for 2.5 s each. "Time a crowd's waits behind switches" has them. These are the runs from which the host took nothing: one with 250 clients, and two with 2,000. All have [four lanes](signatures-in-lanes.md#four-lanes-of-avx2).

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

RESULTS
