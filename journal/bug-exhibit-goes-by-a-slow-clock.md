# An exhibit went by a slow clock (partly open)

Its finder, cause, fix and test are with [keep-drops-log-by-a-slow-clock](bug-keep-drops-log-by-a-slow-clock.md). On real processes, 1 of 20 exhibits still showed a call 20 s before its step: that of a job whose reply was unreported.

**What is left.** Workers set their clocks by a certificate's median, so they follow a slow signer. A reported round bounds the error, and without one the exhibit has only the worker's word.
Moving the call by the gap between the witnesses would also hide a true delay, in which they were held up for as long. The signed times of the two cases are the same.
Having workers keep their own time would change the order of frames in a batch, and was not tried.

**Test.** `TestAnUnconfirmedCallIsNotDatedByASlowClock` in `audit` is expected to fail.
