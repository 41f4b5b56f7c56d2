# A witness that missed a change cannot stand in for a dead one

**Found by** an independent test of changes of members.

**How it showed.** One witness of three was stopped cleanly during a change. Another died, and the first came back with its disk. It stayed `recovering`, even with `--vouch`, and the shard was down until the dead one returned.

**Cause.** Crossing to the new members deletes the marker. Only a process whose boot nonce is in the stop gets good standing, and any other needs f+1 peers. `Config.Vouched` is not passed to `witness.Cross`.

**Open.** No fix has been tried.

**Case.** [test/known/witness-that-missed-a-change-is-no-spare](../../test/known/witness-that-missed-a-change-is-no-spare)
