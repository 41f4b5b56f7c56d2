# Playing the model's counterexamples on the real code

The model of epochs gives, for each safeguard, a short schedule that breaks the protocol without it. A model says
nothing about the Go code, and random runs seldom meet a schedule of ten exact steps. So `internal/sim/scenarios` plays
each of the 23 on real witnesses.

## Who leads

An honest coordinator never sends rival openings, and a cheating core would need a new cheat for each schedule. So the
test holds the leader's key and signs whatever it likes. Between witnesses every message is dropped unless the step
under way lets it through. At the end the network heals, the honest coordinators take over, and a client must find
exactly the certified writes.

The model has separate messages for a wish, a promise and a tip; the code sends all three in one `Status`. The first
version let whole `Status` messages through, and three schedules could not be staged: a peer's tip counts as an echo, so
the batch that one witness was to hold alone spread to its helper. The stage now erases a wish or a tip, which stands for
losing that message.

## Do the scenarios fail when they should?

Each safeguard was removed in turn with `go test -overlay`, in 33 variants for the 23 schedules.

| outcome | schedules |
|---|---|
| fails with the safeguard removed | all but the four below |
| fails only when a second guard goes too | promise ends countersigning; opening stored first (both: batches of old epochs are also dropped on arrival) |
| fails against a stand-in | rank by promise (a seal has no earlier promise to rank by, so the variant picks the first seal); one epoch per certificate (no witness signs an old batch, so the test signs with its key) |

The undo's epoch guard was a fifth, because an undo for an opening also waits for f+1 echoes. Catching up has the same guard
and waits for none, so `TestLateAnswerUndoesNothingOfALaterEpoch` delays a peer's answer past the next epoch. Without that guard
alone, it is the only scenario that fails. By reading, the other four cannot be sharpened. A witness owes countersignatures only for batches
that came in its promised epoch, so no schedule reaches the second guard while the first stands. The formats have no field
for the two stand-ins' mistakes.

One variant of the schedule for a wiped witness, a marker written while recovering, also needs the empty-start flag and
the vouch bit's check of standing removed before it fails.

This check was worth its time. The scenario for silence after resuming passed without its safeguard, because a restarted
witness ignores all batches until it has seen an opening. It now gets the old opening again. The full-disk scenario
passed with write errors ignored, because every node met the full disk in a checkpoint first.

## What the tests found

| fault | found by |
|---|---|
| A witness refused a rival for a batch stored before its restart, but had no proof: the headers that it compares lived only in memory. | `TestForkAcrossARestartIsProvedToAnOutsider` |
| Lapsed records were swept at half the rate at which new names made them, so memory grew without bound. | `TestRecordsSurviveHeavyInsertionAndRemoval` |
| A refused batch abandoned the running snapshot. | `TestRefusedBatchSparesASnapshot` |
| `lock.Follows` let an exclusive ticket be granted beside readers if the entry called it shared. | `TestQueueAgreesWithNaiveList` |

## A grant with 5,000 waiters

With a 256-byte name and five witnesses, the largest proof found is 1,885 bytes beside its value. That is when the waiters
make both trees deep: 2,900 in one session, and 2,100 sessions. `BenchmarkProof` checks a proof in 207 µs with 50 waiters
and 204 µs with 5,000. A proof is larger with more signers (73 bytes each), and by at least 73 bytes for each later part
that was delivered with the grant after a failover.
