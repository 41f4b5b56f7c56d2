# An exhibit dated a prompt job by the end of an outage

An independent test of evidence killed the coordinator just after an answer. The exhibit said that the job was certified 4 s after its worker had it.

**Cause.** The batch's own certificate never reached the log, and the next one's time was shown as the step's.

**Fix.** If the nearest certificate is over 100 ms later, the exhibit carries the witnesses' signed times. Any time from a later batch's certificate is shown with "or earlier", so a maker who picks a late one proves nothing false.
Adding times to every part would have added all the headers to the end of each stretch.

**Test.** `TestAnExhibitDoesNotDateAStepByTheEndOfAnOutage` in `audit`.

**Cost.** The format has an optional last field. Older programs refuse an exhibit that has it.
