# A job that 0.3.0 had done or called off was told to take a new id

**Found by** an independent test of the limits that the manual admitted.

**How it showed.** Under 0.3.0, committing an id alone either marked its job as done or called it off. After the upgrade both jobs got `ErrIDReused`, whose advice is to run the job under another id.

**Cause.** The memo does not say which was meant, and `Memo.Repeat` chose the one answer that is wrong for both.

**Fix.** Under rules 4 the answer is `ErrTooOld`: the job will not run, and only the caller's records can tell whether it has. A new error would have needed a new case in every program, for the same advice.

**Test.** `TestEachEndingHasItsAnswer`, under rules 3 and 4. The fix costs nothing.
