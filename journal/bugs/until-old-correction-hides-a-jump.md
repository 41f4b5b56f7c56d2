# An old correction of the clocks hides a later while from `restore --until` (open)

Found by an independent test of the fix of [until-from-backup-inside-a-jump](until-from-backup-inside-a-jump.md). The last release has it too.

**How it shows.** The clocks are wrong at first, are put right, and are later wrong by as much for a while. From a backup in that while, the bad job's true time keeps the job or drops a good write, with status 0.

**Cause.** `returns` takes the clocks to have been right when the log began. It pairs the old correction with the while's first step.

**Why it is open.** The log is the same as that of right clocks which were wrong in between, and wrong again at the end. Judging by every run of steps that adds up to nothing would catch it, but would also refuse the right moments between two whiles, which are cut today. That was not built.

**Test.** `TestAWhileOfWrongClocksAfterAnOldCorrection` is expected to fail.
