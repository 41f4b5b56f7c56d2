# An exhibit leaves out a repeat that was answered without a ticket (open)

Found by an independent test of the [fix for repeats behind a hold](bug-repeat-behind-hold-pays-twice.md), which caused it. That fix stays, since it ended a double payment.

**How it shows.** A paid job is delivered twice more while its record is held. `audit --job` says "attempt 1 of 1". The attempt that paid is always there.

**Cause.** The ledger answers such an `Apply` at once and draws no ticket. An exhibit is made of the entries on the id's record.

**Left to try.** Drawing the id's ticket alone for such a repeat, or naming the omitted attempts beside the exhibit. No fix was tried.

**Test.** `test/known/exhibit-omits-held-repeat`, which is expected to fail.
