# After a restore to a cut, jobs that were called off or too old were paid

**Found by** an independent test of the limits that the manual admitted. [The model of ids](../models-of-ids.md) had shown half of it.

**How it showed.** One job was told that it was too old, and another was called off. The cluster was restored to an earlier cut, from an archive that had both answers. Both jobs came again, and both were paid.

**Cause.** The restore took the ids and the horizon as they were at the cut. That is right for a payment, which is taken back together with its id. But these jobs had written nothing, and their callers had been told that they never would.

**Fix.** Before it looks for the cut, `OpenUntil` replays the whole archive from the backup. It notes each id that was called off, failed, was refused by a condition, was marked as done with no record, or was answered too old. The restored cluster gets those that the cut lacks, the last kind with the memo `Unclear`. They go into the sum that the owner signs, so a site whose archive has other ones is refused, and cannot start from another state.

**Test.** `TestARestoreToACutKeepsLaterJobsStopped`.

**Cost.** A restore to a cut reads the backup twice, and replays the archive to its end as well as to the cut. Every site needs the same copy of the archive. A good job that a condition refused because of the bad job stays refused, and needs a new id.

**Not chosen.** Carrying the archive's last horizon is simpler, but would refuse every dropped payment that is older than the retention, and delivering those again is what follows such a restore.

**What is left.** A restore knows only what its backup and archive hold, so one with no archive takes these answers back. A job that held a record and was marked as done [was taken back like a payment](cut-repeats-a-run-job.md).
