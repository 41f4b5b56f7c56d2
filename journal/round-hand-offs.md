# Hand-offs, the pace of batches, and what else the table suggested

## The problem

[The table](where-the-time-goes.md) shows a round that mostly waits: for its batch, for the write before, and for threads to wake. Earlier trials could time only whole rounds. With a trace we could see which step each lever moved.

## How they were timed

The commit "Time the round's hand-offs, its pace and its disk behind switches" draws its levers anew every 0.25 s in all processes, and each window's neighbour has the opposite ones.
The figures are each lever's effect on a transfer's median, in percent, in three runs with a million records. The standard error is 1 at 120,000 grants a second, and 2 or 3 at 380,000.
The host took 0.5, 1.4 and 0 cores at the first rate, and 2.6, 0.1 and 0.1 at the second, from both windows of a pair alike.

| lever | at 120,000 | at 380,000 | |
|---|---|---|---|
| **another thread may take a job at once** | +1, −2, −1 | −8, −4, −4 | Kept. |
| **and a core's turn** | −2, −3, −2 | +2, 0, −4 | Kept. |
| **batches 1.2 ms apart** | −2, −4, −2 | −3, +1, −4 | Kept, for witnesses that take as long. It also saves 2 to 4% of the processor time at 120,000. |
| the leader cuts once 14 frames have come | −1, +1, −2 | 0, −1, +3 | |
| a witness signs beside its sync | −2, 0, −2 | 0, 0, +5 | |
| it polls its clients' links | −1, −3, 0 | +11, +4, −6 | |
| TCP's acknowledgements are delayed | 0, +1, +1 | +12, +2, 0 | It halves them, and saves a sixth of a relay's time in the kernel. |
| one thread sends all deliveries | +2, −1, +1 | +7, +1, +8 | |
| two send a proposal | +1, −1, −1 | +1, −2, −3 | |
| bound: no copy of a write, and no note of the log's end | −5, −5, −3 | −13, 0, −1 | It would lose [what blanks give](blanks.md). |
| bound: Go is not told of the sync | 0, −2, −2 | −5, −5, −3 | A hung disk would stop the whole witness at its next collection. |

These are from three earlier runs, in which the host took 0.1 to 0.5 cores.

| lever | at 120,000 | at 380,000 | |
|---|---|---|---|
| up to four batches are synced ahead of their replay | −1, −1, −1 | −1, 0, +5 | In the burst the sync ended 0.2 ms sooner, and the replay 0.1 later. |
| the leader polls its clients' links | −2, 0, +1 | +2, 0, −3 | |
| a witness checks a proposal in its turn | +2, +1, +3 | −2, +2, +2 | It delays the echo. |

## A woken goroutine waits for its waker

The leader's replay began 175 µs after it was asked for, though threads were idle. Go keeps the last goroutine that was woken for the waker's own thread. Another thread first sleeps for 3 µs, which Linux makes over 50.
A round has five such hand-offs, whose wakers go on working. So each now starts an empty goroutine, which takes that place. In a small program on a busy machine, a hand-off's median fell from 208 to 106 µs.
This is probably what [a timer slack of 1 µs](round-levers.md) had gained, without its cost. With 4 and 100 clients flat out on four cores, it showed no loss.

## The write before

A write took 0.72 ms, and 0.13 more passed before the next, where batches came every 0.94. So the disk was 90% busy, and a batch waited 0.4 ms for it.

| option | |
|---|---|
| Two writes at once | In a small program with five logs on one disk, the third ended after 683 µs against 685, and its ninth decile was worse. The disk takes them in turn anyway. |
| The write and its copy by `O_DIRECT`, submitted together | 664 µs there. |
| Batches further apart | The wait for the disk falls by 0.2 ms, and that for the batch grows by 0.15. [Earlier trials](slow-moments.md) refused it, since it would slow quick disks. |

Each countersignature says how long its witness took. So the gap now follows that of the one that completes a certificate, between 0.9 and 1.2 ms. We timed only the fixed 1.2, which is what it comes to on this machine.

## A bug that the new timing showed

One simulated test failed with the new pace, and another with [the saves' rests](stalls.md). In both, a witness's restart moved the lead to another coordinator.
A witness that has just started pre-votes for whichever coordinator it has heard first, and a tie went to the witness with the lower number. The present leader now wins a tie.

## Dropped on paper

- **Storing before the echoes,** and signing after them, would take a hop out of the round. But after a reboot a witness could not tell an echoed batch from a rival. With a fork and f old disks, an epoch could then choose the wrong one.
- **Storing the proposal without its header** would gain 0.3 ms. A certified batch could then survive without its leader's signature, which every verifier needs.
- **Relaying only what the leader has not acknowledged.** A signed acknowledgement makes nobody hold a batch, so P8 would become evidence after the fact. And the acknowledgement is late just when relays cost most.
- **Two witnesses that sync seldom.** The round would wait for the slowest of three, and the table shows the last witness 0.9 ms behind the third.
