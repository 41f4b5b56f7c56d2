# An exhibit dated a call by a slow clock

Its finder, and the fix for the steps' times, are with [keep-drops-log-by-a-slow-clock](keep-drops-log-by-a-slow-clock.md).

**How it showed.** On real processes, 1 of 20 exhibits still showed a call 20 s before its step: that of a job whose reply was unreported.

**Cause.** Workers set their clocks by a certificate's median, so they follow a slow signer. The exhibit gave the worker's time as the call's, unless a reported round ruled it out. It then gave one end of that round, however long.

**Fix.** A call has one time only if the witnesses' times place it within a second. Otherwise it has the bounds that they and the reported round give, beside the worker's word, marked as unconfirmed.
JSON keeps `called` beside the bounds if that word fits a reported round, as for a true delay.
With a witness 20 s slow and an agent that was killed after its grant, 3 of 4 exhibits gave a call 20 s early before, and now give the bound.

**What failed.** Moving the call by the gap between the witnesses would hide a true delay, in which they were held up for as long. The signed times of the two cases are the same.

**Tests.** `TestAnUnconfirmedCallIsNotDatedByASlowClock` and `TestAnExhibitDatesACallNoMoreExactlyThanItIsKnown` in `audit`, which failed before.
In one case of `TestAWrongClockMovesNoTimeInAnExhibit` the witnesses leave the call 5 s in doubt, so its limit now applies to the earlier bound.

**Cost.** A call that was truly held up for over a second has bounds too, in old exhibits as well.
