# `call-off` said that a paid job had written nothing

**Found by** an independent test of jobs and ids.

**How it showed.** After the retention, `call-off pay-7` exited with 0 for a job that had paid.

**Cause.** The shard took an unknown, undated id for a new one.

**Fix.** [Undated ids are now kept](undated-job-done-twice.md). Two kinds of id can still be missing: one that was forgotten before the upgrade, and that of a dated job whose call-off leaves the date out. So under rules 4 an undated call-off is checked against the traces of all forgotten ids, and is answered `Forgotten` unless they rule its id out. A shard whose horizon is zero has forgotten nothing, which matters after a restore, since that keeps no traces.

The client then saves the id with the memo `Unclear`, and gives `ErrTooOld`. A bare refusal would have been true of the past, but would have let the job run later, and `ErrTooOld` promises that none does.

**Tests.** `TestAnUndatedCallOffIsToldIfItsIDMayBeForgotten`, which also runs rules 3, and `TestADatedJobThatComesAfterTheRetentionIsRefused`. In `models/ids`, removing the rule gives this bug.

**Cost.** A shard keeps 64 traces for good in each of 256 rows. Once an id's row has dropped one, which begins at about 10,000 forgotten ids, an undated call-off of that unknown id gives `ErrTooOld` in place of nil. It still stops its job. A cluster that has only ever had undated ids under rules 4 is not affected.
