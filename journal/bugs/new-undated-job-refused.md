# A new undated job was refused after a pause or an outage

**Found by** a review of the limits that the manual admitted.

**How it showed.** A new job with no date got `ErrLapsed` if its agent had been paused, or its busy shard out of reach, for 10 minutes. After a restore 54 s were enough.

**Cause.** The shard could rule out that it had forgotten the id only for as long as it kept traces.

**Fix.** The fix and its cost are those of [undated-job-done-twice](undated-job-done-twice.md). Under rules 4 it does not matter how long a call has waited.

**Test.** `TestANewUndatedJobRunsHoweverLongItHasWaited`, which also shows the refusal under rules 3.
