# The round's small levers

## The problem

[One sync](blanks.md) took a quarter off the round. A transfer's p99 was then about twice the floor's at 120,000 grants a second, and over three times in the burst. The aims were 1.6 and 2.2.
An earlier trial had named three more levers: the client's turns, a timer slack of 1 µs, and sweeping the relays. This page has what each gained, and what else we tried.

## How they were timed

Runs of one build differ by more than any of these levers. So the commit "Time the round's levers behind switches" has switches that all processes share, and draws them anew every 0.22 s in one cluster. A fit gives each one's effect.
The machines had 32 cores and ran nothing else, with a million records and no checkpoints. A **round** is the mean time of a `Release`.
One whole series lost 1 to 5 cores to the host. Its errors were 3 to 8%, and we use none of it.

## Where a round goes

These are ms since the frame was sent, at the witness whose signature completes the certificate, with one sync and the first express steps.

| | at 120,000 | at 400,000 | the floor at 120,000 | at 400,000 |
|---|---|---|---|---|
| the batch is cut | 0.83 | 1.39 | 0.47 | 0.44 |
| the leader has replayed it | 1.31 | 2.79 | 0.63 | 0.83 |
| the witness has all that it needs | 1.63 | 3.62 | 0.82 | 1.12 |
| it has replayed | 2.07 | 4.81 | 1.04 | 1.63 |
| it has synced | 2.93 | 5.88 | 1.60 | 2.17 |
| the client has the answer | 3.89 | 7.47 | 2.02 | 2.78 |

No stage stands out, and the profiles of the leader and a witness are flat. A message takes 0.15 to 0.25 ms from its write to its read, and twice that in the burst. We take that for the waking of an idle virtual core.
In the burst the leader's replay is nearly always busy, so its speed sets the size of a batch, and every other stage grows with that.

## The client's turns

A session took a turn for each write and commit, mostly to find that its frame was not due. The trial left all of them for the next turn. That has no bound but the wait of the reads, which in a crowd is long, and which a leader can stretch.

| form | a round at 120,000 | in the burst | the load's processor time |
|---|---|---|---|
| leave every write | −2, −1% | −6, −2% | −4 to −7% |
| leave it only if it could not leave sooner | −1% | 0 | 0 to −2% |

We had expected the exact form to keep the gain. It did not, because the gain is not in the turns: a write that is left does not bring its frame forward, so a busy client sends a tenth fewer frames.
With 16 processes, leaving every write took the round from 6.57 to 6.03 ms, and in the burst from 16.9 to 15.0.

So what we kept leaves a write only in a busy session, and only until 2 ms after the last frame. Long rounds could already make it wait that long. A commit that others wait for still starts a turn.
A draft had the session itself ask for the turn at 2 ms. That one more step made a case of `TestOverloadShedsCostlyWrites` fail, with 56% of the writes where it wants 70. Without any change of ours, that case failed on two of eight seeds.
The shell now sets the alarm, so the session's steps are as they were. The weakness in shedding is not cured by that.

## What we did not keep

These are effects in percent. The standard error of a round's is 1 at 120,000, and 1 or 2 in the burst. A lever that did nothing showed −1 and +2.

| lever | at 120,000: round, p99, busy cores | at 400,000 | why not |
|---|---|---|---|
| a timer slack of 1 µs | −3, −3, +5 | +2, +3, 0 | See below. |
| relays swept after each proposal, not dated back | +2, +2, −5 | −6, −9, −3 | See below. |
| the leader on 3 threads | −7, −7, −2 | not timed | We do not know why, and a leader that is 80% busy would queue on other machines. |
| batches 1.2 ms apart | −2, −5, −6 | +1, +5, −1 | It fits five witnesses on one disk, and would slow those with quick disks of their own. |
| 0.7 ms apart | +6, +5, +4 | −1, −1, −1 | The syncs queue. |
| a header leaves before the rest of its turn | +1, +1, 0 | −3, −5, 0 | Too little for five more writes on the replay's thread. |
| the same for a proposal | +5, +8, −1 | −1, −5, −1 | |
| signing beside the sync | −1, −1, −1 | 0, 0, 0 | |
| frames 0.3 ms apart | −2, −3, +1 | +2, +1, +1 | |
| a scheduler's slice of 0.1 ms for nodes | +2, +2, +3 | +5, +5, −1 | We had guessed that woken threads wait behind others. |
| exact timers | +1, +1, +4 | +2, +3, +1 | |
| a witness on 6 threads | | +11, +7, +2 | |

**The slack** was set in the load too, where it also makes the generator wake more often. With 16 processes that made a round 13% longer at 120,000 and 31% in the burst. We have no figure for nodes alone, and a node would have to execute itself again to set it.
Our first series showed −1 and +2. That build had cgo, under which Go refuses a system call for all threads, and the trial ignored the error. So that row measured the noise.

**The sweep** still pays in the burst, and with 16 processes it took 4 to 11% off a round. It did nothing for 250 clients, of which it sweeps only 32, and lost 3% flat out. But that is before its price:

- P8 needs each relay dated back to the sweep before, about 1.5 ms in the burst. That is all of an offer's grace and half of the tolerance, so more offers would leave and more countersignatures be held. [Polling the links](relays.md) once held a tenth of them.
- The leader must send every frame to every witness, and on separate machines its link is a limit already.

The trial can date back, but the series that had that was the spoilt one. So the sweep's real gain is unknown, and we did not build it.

## What is left

- **250 direct clients** at 120,000 had a p99 of 39 ms, twice, against an aim of 30. They send 50,000 frames a second and keep 24.5 cores busy, whatever we changed. With no relays it was 30, and with no check of certificates 31.
  Clients in one process could share that check, but real ones are not in one process.
- **16 processes with the default collector** had 18 to 21 ms at 120,000 and 48 to 60 in the burst, against 15 and 40. The servers' own stages are up to twice as long beside them, the leader's replay too. So we think that the cause is the machine that they share.
  We cut no garbage, since [a seventh of the collections had changed nothing there](threads.md).
- **One held record** changed hands 273 times a second beside 120,000, and 282 with writes left and 291 with all shortcuts for contended records, against an aim of 300.
