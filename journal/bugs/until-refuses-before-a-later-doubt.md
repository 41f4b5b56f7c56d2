# A later doubt made `restore --until` refuse a moment at which all clocks were right

Found by an independent test of the [fix for clocks that drift](until-follows-a-drifting-clock.md), which caused it.

**How it showed.** 9 s after the moment, a witness came back from a power cut with its clock an hour slow, and another was lost. Every moment of the hour before was refused.

**Cause.** Such a batch's bounds reach back over the moment, and any batch with frames whose bounds did so was a doubt.

**Fix.** No batch is a doubt once the log has surely passed the moment. That is not sure if the times leapt forward on the way and have not come back, since one of those clocks may now have been put right.

**Test.** `TestALaterDoubtCountsOnlyIfTheClocksLeaptTowardsTheMoment`.

**Cost.** An outage between the backup and the moment looks like such a leap, so after one a later doubt still refuses the restore. A later backup gets round that.
