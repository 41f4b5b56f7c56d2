# A restore to a cut revives a called-off job whose id came again

**Found by** an independent test of the operator's tools.

**Promise.** A later job stays stopped if the archive shows that it was called off ([data.md](../../docs/data.md#to-a-moment-before-a-bad-job)). A forgotten id with a later date is a new job ([limits.md](../../docs/limits.md)).

**How it showed.** After the cut, a dated job was called off and forgotten, and its id was used with a later date. If that second job was done, the first was paid after the restore.
If the second was called off too, the second was paid one retention after the restore.

**Cause.** `backup.stopped` has one entry for each id, whatever the dates. `noteEndings` deletes it when a later job is done, and keeps the earlier date when a later job has the same memo. The restored shard has the cut's horizon, which is below those dates.

The same happened if the cut itself remembered the id from an earlier job. The later call-off was then left out.

**Fix.** Every ending of such an id is kept until the cut is known. Those after the cut are then merged with the cut's own. The entry gets the latest date, so it is forgotten only when the horizon refuses all of them. If the jobs ended in different ways, the id gives `ErrTooOld`, so that no job gets another's answer.

**Test.** `TestARestoreToACutStopsEachJobOfAnIDThatCameAgain`.

**Cost.** The second job, whose write the restore took back, needs a new id to run again.

**Rejected.** Raising the restored horizon to the first job's date would free the id for the second. It would also refuse every other job up to that date which the restore took back.
