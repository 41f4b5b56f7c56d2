# Commands and the agent's calls stopped waiting for their lock

Found by an independent test of the connectors.

**How it showed.** With no timeout, `add` and the agent's `Apply` failed behind a hold of 70 s. A waiting `run` or `get` failed after a pause of 8 s. In an outage, the agent's calls gave up after 31 s.

**Cause.** They promise to wait for as long as their caller, and were built on Go calls that have limits. Only a command with `--timeout` tried again.

**Fix.** Both go through `patient.Insist`. Its calls outlast any outage, and are repeated if they lose their place, for as long as a `Once` id is sure to be remembered.

Such an `Apply` tries one round for 49 s, and then waits for held locks without limit, as one across shards does. Repeating the one round would starve it in a queue of over 54 s.
It would also give up the id's ticket each time, so that a used id could lapse and the job be paid twice. Go's own `Apply` keeps its limit, so both documents now hold.

**Tests.** `TestOnlyAPatientApplyOutwaitsALongHold`, `TestAWaiterThatIsPausedPastItsLeaseQueuesAgain` and `TestOnlyACallThatHasDoneNothingIsRepeated`.

**Cost.** After 49 s such an `Apply` goes to the back of the queue, once. Keeping its place would need a new operation in the signed frames.

A command is still [slow to find that silent witnesses are down](bug-silent-witnesses-delay-commands.md).
