# A restore to a cut revives a called-off job whose id came again

**Found by** an independent test of the operator's tools.

**Promise.** A later job stays stopped if the archive shows that it was called off ([data.md](../../docs/data.md#to-a-moment-before-a-bad-job)). A forgotten id with a later date is a new job ([limits.md](../../docs/limits.md)).

**How it showed.** After the cut, a dated job was called off and forgotten, and its id was used with a later date. If that second job was done, the first was paid after the restore.
If the second was called off too, the second was paid one retention after the restore.

**Cause.** `backup.stopped` has one entry for each id, whatever the dates. `noteEndings` deletes it when a later job is done, and keeps the earlier date when a later job has the same memo. The restored shard has the cut's horizon, which is below those dates.

**Open.** No fix has been tried.

**Case.** [test/known/cut-revives-job-whose-id-came-again](../../test/known/cut-revives-job-whose-id-came-again)
