# The audit charged lock waits to a prompt provider

An independent test of evidence paused one witness of five, and later stopped two others. The same log then had late replies that it had not had before.

**Cause.** A wait was the (f+1)th largest of the witnesses' measures. With f+1 answers that is the least, so one witness that saw the receipt late shortened it.

**Fix.** `Dates.Since` bounds the middle measure of all witnesses. A reply is late if it is so with the longest wait, and prompt if it is so with the shortest.
The rest are counted as in doubt, and no longer as unconfirmed.

An archive asked for times once, even while most witnesses were restarting. It now waits up to 5 s for a majority, once in each outage.

The same reading found that a job which the rules defer past its grant was timed only to the grant. It is timed to its end.

**Tests.** `TestMissingWitnessesMakeNoGrantLate` and `TestAJobThatRunsAfterItsGrantIsTimedToItsEnd` in `audit`; `TestAFollowerWaitsForTheTimesOfWitnessesThatRestart` in `follow`.

**Cost.** With witnesses missing, some late grants are only in doubt.
