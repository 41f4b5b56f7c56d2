# A reader could stop a job's exhibit

An independent test of evidence sent two requests with one number, of which the second named a job's id. `audit --job` then failed for good.

**Cause.** Each operation that named the id opened an attempt, even one that the rules skipped. The other request's entries joined it, and the exhibit did not verify.

**Fix.** An attempt is a request that has drawn a ticket on the id.

**Test.** `TestARefusedRequestThatNamesAJobIsNoAttempt` in `audit`.

**Cost.** None.
