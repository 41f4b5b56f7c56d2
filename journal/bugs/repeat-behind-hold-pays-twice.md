# Behind a long hold, a repeat was never told that its job was paid

Found by reading, beside the [same bug across shards](blocked-call-never-looks-at-its-id.md), and then reproduced on a local cluster.

**How it showed.** With one shard and a retention of 20 s, a job was paid, and its record was then held for 100 s. The job was delivered again at once, and tried again a second after each failure.
No `Apply` was told that the id was spent, nor was any `Acquire` with a deadline under 10 s. The try that met the release paid again. `TryAcquire` gave `ErrBusy` throughout.

**Cause.** Within one shard a call learned of its id with its grant, or from a look after 10 s. The try that paid came after the retention, but only because those within it had no answer.

**Fix.** A call hears of its id in its first round, before any wait or refusal.

- `Acquire`, `TryAcquire` and `Update` send a look ahead of the request, on one shard as on several. A `TryAcquire` is busy only once its looks are answered. A look has its call's deadline, and is dropped with the call if it is still unsent.
- Under rules 2 the ledger answers an `Apply` with a spent id where it would have queued it, or refused it for a limit. That reaches released clients too.
- The id may also be spent while a call waits. A plain `Apply` ends before that id can lapse. That of a command or the agent has no limit, so it now looks every 10 s like the other calls. It then asks for its release, and believes the look only if it has not run.

| option | why not |
|---|---|
| Let the ledger answer every request. | An acquire carries no memo, and across shards it names only some of the job's records. So the ledger could not tell a repeat from a reused id. |
| Let every `Apply` look. | It doubles the operations of the fastest call, needs a second round to tell its own commit from another's, and leaves released clients as they were. |

**Tests.** `TestARepeatBehindAHoldIsToldThatItsJobIsPaid` has each call, outcome and placing of the id. `TestAnApplyWithASpentIDIsToldSoInPlaceOfAWait` and `TestAnApplyThatWaitsWithoutLimitHearsThatItsJobWasPaidMeanwhile` have the other two parts.
On real processes, with a retention of 5 s and a hold of 85 s, `add --once` and `run --once` each did their job again at the 20th try. Now both are told at the first.
So is the last release's `add`. Its `run`, like any of its calls that hold locks, still looks only after 10 s, and needs the upgrade.

**Cost.** One more operation, and no more rounds, for each id of a call that holds locks within one shard. A busy `TryAcquire` across shards waits for its id's shard. A repeat that the ledger answers so has no step in its job's exhibit.
