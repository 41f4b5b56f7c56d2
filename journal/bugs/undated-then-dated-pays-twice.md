# A job that was paid without its date was paid again with it

**Found by** an independent test of the limits that the manual admitted.

**How it showed.** A job was paid with no date, and the witnesses' clocks were then set back by two minutes. After the retention it came again with its true date, and was paid again.

**Cause.** Forgetting an undated id raised the horizon to the latest date that it could have had, and only the clocks could say what that was.

**Fix.** The fix and its cost are those of [undated-job-done-twice](undated-job-done-twice.md): the id is not forgotten, so no clock is asked. Taking the later of the two bounds in `spentBy` would have ended only this case, and not that of clocks which are slow from the start.

**Test.** `TestAnUndatedIDIsNeverForgotten` sets the clocks back, and repeats the job with a date.
