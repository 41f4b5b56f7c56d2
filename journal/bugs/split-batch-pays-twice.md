# The manual's steps for several ids paid a job twice

**Found by** an independent test of the fix for [one-done-id-hides-the-others](one-done-id-hides-the-others.md), which added those steps. No release had them.

**How it showed.** Deposits a and b were posted in one `Apply`. Then b came again beside c, and got `ErrIDReused`. The manual said to make one call for each. Alone, b got `ErrIDReused` again, for which the manual said to give it a new id. That paid it twice.

**Cause.** An id remembers the records and changes of its whole call. A part of that call is another job to it.

**Fix.** The steps now ask `CallOff`, which fits any job, how the id has ended. The job gets a new id only if that call wrote nothing. The client could not answer better, since a call does not say which changes belong to which id.

**Test.** `TestACallOffTellsHowAJobThatSharedItsCallHasEnded` holds the answers that the steps rely on. No code changed, so it passed before too.

**Cost.** One more call for each such job.
