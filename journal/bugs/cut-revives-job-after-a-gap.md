# A restore to a cut revives a job that was called off after a gap in the archive

**Found by** an independent test of the operator's tools.

**Promise.** A later job stays stopped if the archive shows that it was called off, and `restore` replays the archive to its end ([data.md](../../docs/data.md#to-a-moment-before-a-bad-job)).

**How it showed.** The archive had a gap after the cut, and a call-off after the gap, which `audit --job` showed. `restore --cut` exited 0 with no warning, and the job was then paid. Stopping the archive for ten minutes, with no other fault, did the same.

**Cause.** `backup.findStopped` reads `Archive.Log`, which gives only the unbroken run that follows the backup. It also takes any error of the replay, such as a damaged file, for the archive's end.

**Fix.** Where a replay ends, at a gap or at damage, it goes on from the archive's next saved state that can be read. That state's spent ids also give the jobs that were stopped inside the gap. `restore` prints each part that it could not read.

Nobody has signed a saved state, so it may stop a job and never show one as done. A job that only a state shows as marked done gets `ErrTooOld`.

Endings now come from the ledger's list of spent ids, and no longer from following each request by name. That is what lets a state, which has no names, count too, and it gives each ending its true date.

**Test.** `TestARestoreToACutReadsOnPastGapsAndDamage`.

**Cost.** A longer replay, and memory for each stopped job that such a state remembers. The hash `restore-stopped` now lists ids by their digests.

**Limit.** A job that was stopped and then forgotten within one gap has left nothing to read.
