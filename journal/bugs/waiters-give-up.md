# Commands and the agent's calls stopped waiting for their lock

Found by an independent test of the connectors.

**How it showed.** With no timeout, `add` and the agent's `Apply` failed behind a hold of 70 s. A waiting `run` or `get` failed after a pause of 8 s. In an outage, the agent's calls gave up after 31 s.

**Cause.** They promise to wait for as long as their caller, and were built on Go calls that have limits. Only a command with `--timeout` tried again.

**Fix.** Both go through `patient.Insist`. Its calls outlast any outage, and are repeated if they lose their place, for as long as a `Once` id is sure to be remembered.

Such an `Apply` has no limit. Go's own keeps its 54 s, so both documents now hold.

The first version caused three bugs: [a job paid twice](waiting-redelivery-pays-twice.md), [a lost place](patient-apply-loses-its-place.md) and [a record that stayed locked](dead-shard-waiter-locks-healthy-record.md).

**Tests.** `TestOnlyAPatientApplyOutwaitsALongHold`, `TestAWaiterThatIsPausedPastItsLeaseQueuesAgain` and `TestOnlyACallThatHasDoneNothingIsRepeated`.

**Cost.** See those three.

A command was also [slow to find that silent witnesses are down](silent-witnesses-delay-commands.md).
