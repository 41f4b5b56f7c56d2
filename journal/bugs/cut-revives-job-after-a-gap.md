# A restore to a cut revives a job that was called off after a gap in the archive

**Found by** an independent test of the operator's tools.

**Promise.** A later job stays stopped if the archive shows that it was called off, and `restore` replays the archive to its end ([data.md](../../docs/data.md#to-a-moment-before-a-bad-job)).

**How it showed.** The archive had a gap after the cut, and a call-off after the gap, which `audit --job` showed. `restore --cut` exited 0 with no warning, and the job was then paid. Stopping the archive for ten minutes, with no other fault, did the same.

**Cause.** `backup.findStopped` reads `Archive.Log`, which gives only the unbroken run that follows the backup. It also takes any error of the replay, such as a damaged file, for the archive's end.

**Open.** No fix has been tried.

**Case.** [test/known/cut-revives-job-after-a-gap](../../test/known/cut-revives-job-after-a-gap)
