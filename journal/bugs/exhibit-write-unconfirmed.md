# An exhibit called confirmed writes unconfirmed

An independent test of evidence found it for any `Apply` that had waited.

**Cause.** Every end was taken for the answer to a commit, and timed from a frame in its part. The rules end an `Apply` with no frame.

**Fix.** An end that comes with its grant, or with no frame, is timed from the call. An attempt whose end is not in the exhibit says so: a release is in no part, and so cannot be shown.

**Test.** `TestTheWriteOfAnApplyThatWaitedIsTimedFromItsCall` in `audit`.

**Cost.** None.
