# With one slow clock, `audit --from` left out most of its period

Found by an independent test of audits.

**How it showed.** One witness's clock was an hour slow and another witness was down. `audit --from` counted 212 of 1,864 writes and none of 8 late ones, and said nothing of it.

**Cause.** A call was placed by its worker's estimate of the witnesses' time, which follows the slow clock, within its batch's bounds.

**Fix.** If those bounds are over a second apart, a period has every call that may lie in it, as in `history`. The report says how many may lie outside.

**Test.** `TestAPeriodKeepsTheCallsWhoseBatchesAreInDoubt`.

**Cost.** Two periods can then count the same call, and both say so.
