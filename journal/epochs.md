# Epochs: what the model left open, and what went wrong

The thirteen rules in [docs/epochs.md](../docs/epochs.md) were model-checked before there was code. The model has no
clock, no choice of leader, no snapshots, no empty-start flag, no operator and no leases. This is how those were designed,
and every fault found in them. The code was also read against each rule in turn; that found one breach, bug 6.

## Time-outs

A time-out can only cost availability, so each errs towards keeping the leader.

- **A witness's clock counts only time awake,** at most 100 ms a step, and stands still while its own checks or disk are
  busy. With a plain clock, each witness that woke from a pause would wish the leader away.
- **600 ms of silence** follows from the target of 1 s for a hung leader: the change itself, and the clients' resending,
  need the rest under load. It is twelve idle batches. A killed leader needs no time-out, since its links close.
- **Two limits, not one.** A leader could cut batches and never put a certificate in the log. The log would grow, and
  leases would never run out. So 3 s without a certificate also ends the epoch.
- **Doubling after a failed epoch** is for overload, where the opening itself may take longer than the limit.

Simulated gaps in grants with five witnesses and links of 0.5 ms (`TestGaps` holds these as limits): under 50 ms when
two witnesses die or hang, 150 ms when the leader dies, 700 ms when it hangs, the same with two witnesses down. Real
processes at 40,000 grants a second, on a busy machine: 630 ms for a hung leader. After f+1 were killed, 808 ms from
starting one to the first grant, of which 609 ms was replaying its log and 140 ms getting its peers' confirmations.

## The choice of leader

Seals must name one leader, and a witness seals once. A fixed rotation by epoch would always agree, but would spend a
time-out on each dead or lagging coordinator. So wishes carry a name and the seal takes the commonest. Witnesses can then
disagree, and that must be cheap: they leave at once if too few seals can match, and after 150 ms if the leader says that
it lacks seals (bug 3). Rotation was not built.

A cheat leads again when no other answers. Witnesses keep that safe, and refusing would let one overload, which can bring
a finding on every coordinator, stop the shard for good.

## Snapshots, empty disks and the operator

- A node commits its own checkpoint only once its batch is certified, so a peer can install one without a proof.
  Installing is an undo in disguise if the log is longer, which bug 6 missed.
- The empty-start flag is in the vote, so a restart does not launder it. It cannot catch more than f **old** disks. Nothing can.
- The operator's word starts a new run in good standing, which echoes nothing until a later epoch, like a resumed one.
  Random runs give the word only when it is true, about twice in three runs, and have found nothing against it.

## Leases

Each side counts from a moment that errs its own way: the client from first sending a frame, the witness from finding it
in the log. One notice is therefore already safe in time. The other f matter against a coordinator that ignores a client,
whose appeal may reach only some witnesses. The witness's clock moves only with certificates, so an outage expires nobody.
The simulator holds each side to its own half, and found no error of safety here. Its three faults (2, 4, 5) were of progress.

## The bugs

Seeds are those of the commit before the fix. The tests are in `internal/sim`, but for 8 and 9.

| | fault | found by | fix |
|---|---|---|---|
| 1 | The doubled time-out after a failed epoch stayed for the whole of the next, and the first epoch counted as such. A hung leader cost 1.2 s. | the fault drill, then every seed of `TestGaps` | 62ff1ef |
| 2 | A client's 30 s of patience included its own suspension, so it woke and failed calls without asking anyone. | seeds 3, 32, 86 | d3c0b21 |
| 3 | When all 2f+1 must seal, one stray seal spoiled the epoch and all sat out up to 4.8 s. | seed 1039, the slowest recovery of 1,000. Afterwards the slowest of 400 took 0.7 s | dbf96b0 |
| 4 | A client that heard nothing signed renewals for ever. Its appeal grew by 265 frames in 40 s of outage, and behind a one-way cut it kept locks that it never learnt of. | reading, while fixing 2 | 33ea942 |
| 5 | A waiter learnt of a hung leader only at its next renewal: a minute, with the longest lease. | reading | 3a2c30a |
| 6 | **Safety.** A witness stored batches while a checkpoint was on its way, and the install then cut off some that it had countersigned. A later seal could omit a certified batch. | reading rule 8; staged in `TestRefillDropsNoBatchThatCameMeanwhile` | 05abb57 |
| 7 | A witness went on offering a checkpoint that it knew to be damaged. | reading | 59da761 |
| 8 | One flipped bit in a file's version number read as another format, and the node never started again. | seed 273 | dfe3594 |
| 9 | Records went to lanes by a per-process hash, so snapshots came in random order and runs did not repeat. | `TestSameSeedSameRun` | d741f88 |
| 10 | Coordinators too slow to check frames in a second each drew a finding, lost the epoch and dropped their intake. Epochs changed every second, and nothing was stamped. | `TestNoStormOfEpochs` | 13e3faa |
| 11 | The leader was blamed and replaced after any outage of the witnesses over 600 ms. | logs of real processes | 008bff0 |
| 12 | Two coordinators that both had to refill were timed out in turn, doubling the wait each time. | logs of real processes | 4132919 |
| 13 | With more than f empty disks, epochs that could never open came every 0.6 s. The fix for 3 had made this eight times as fast. | logs of real processes | a48d5ac |
| 14 | A sole coordinator that sent bad batches drove 400 epochs a second, each with a sync and a stored proof. | seed 1000000002, which passed but took minutes | 01a73bc |
| 15 | The wait for a witness's own seal to reach a slow disk counted against the new leader. | `TestNoStormOfEpochs` | "Time a leader only once the witness's own seal is saved" |

## Wrong guesses

- The cores were written in one go, so many faults of safety were expected, most of all in leases. The first 1,100 random
  runs failed in one way only. That proved less than it seemed: see [simulator.md](simulator.md).
- No random run met bug 6. It needs a checkpoint to arrive within the few batches between certified and settled.
- A run that passes can still be a bug. 3 and 14 showed only as the slowest run, in simulated and in real time.
- `TestNoStormOfEpochs` first demanded a grant in the last 9 s. When every job takes up to 2 s, a grant takes about 10, so
  that passed by luck until a change elsewhere shifted the timing. It was weakened to demand only a certified part.
  That was wrong too: the 10 s came from [three faults of the system](slow-witnesses.md).

## Still open

- A finding is never forgiven. A coordinator that earned one through overload stays second choice, and with several shards
  they no longer spread over both.
- If f+1 witnesses' wall clocks jump ahead, log time stays there.
- When the leader is killed while the only standby is still catching up, the shard waits for it to [copy the state](spares.md). One that is
  [told to stop](stopping.md) leads on meanwhile.
