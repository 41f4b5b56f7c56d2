# An audit can date a batch a second early

**It is open.** It showed in one of 4,000 generated logs with machines that stand still, and has not been shown on real processes.

**Cause.** A clock is a second slow, and its witness is paused for as long. Its time then agrees with the others for one batch, which ends the judge's doubt.
At the next batch the judge goes by that clock, and excuses the right ones as fast. The history keeps the right range.

**Test.** `TestAPauseRedeemsNoSlowClock` is expected to fail. [The fix for a like case](audit-takes-a-pause-for-a-lead.md) does not cure it, and no other has been tried.
