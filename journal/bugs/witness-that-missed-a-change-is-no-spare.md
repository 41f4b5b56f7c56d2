# A witness that missed a change cannot stand in for a dead one

**Found by** an independent test of changes of members.

**How it showed.** One witness of three was stopped cleanly during a change. Another died, and the first came back with its disk. It stayed `recovering`, even with `--vouch`, and the shard was down until the dead one returned.

**Cause.** Crossing to the new members deleted the marker. Only a process whose boot nonce was in the stop got good standing, and any other needed f+1 peers. The operator's word was not passed to the crossing.

**Fix.** The stop now serves as the new set's first roll (rule 7 of [the model](../../models/members/rules.md)). It gives each member a first run, made from its listed nonce or, if it was away, from the run on which all the view changes' rolls agree.
Only one machine's marker has that seed. A witness that finds it there acts as if it had crossed at the stop and then restarted, so f peers confirm it by the usual rules. They refuse once they have heard another run.
A seed lasts through any number of changes. `--vouch` now counts at a crossing too, unless a peer has heard the witness in the new set.

**What does not work.** The model refutes each of these in 14 steps:

- Trusting the marker without confirmations. The key may have served on another machine since.
- Keeping a seed once its set has been entered. An old disk would use it again.
- Taking the rolls' run as well as a listed nonce. Two machines would have the seat.

Keeping the old run unchanged was rejected on paper: a holder knows by run and count that a witness has signed no notice, and the count restarts in each set.

**Tests.** `TestAWitnessThatMissedAChangeStandsInForADeadOne`, and `TestAWitnessThatHasServedInASetCannotTakeItsSeatAgain` for the safeguards.

**Cost.** A marker has up to 33 more bytes, and an earlier release's is still read. No message has changed.

**Limit.** If a peer rebooted while the witness was away, and then signed the stop, the rolls disagree and there is no seed. That peer could not have confirmed it without a change either. The witness then needs f+1 peers, or `--vouch`.
