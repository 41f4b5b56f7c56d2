# After a restore to a cut, a run's job stayed done though its writes were gone

**Found by** an independent test. [cut-repeats-a-run-job](cut-repeats-a-run-job.md) had listed it as a cost.

**How it showed.** The program of a `run --once` credited an account through `lockledger add`. A restore to an earlier cut took the credit back. The job came again, and was skipped with status 0.

**Cause.** The restore cannot know whether such a program acted inside the cluster or outside, and it assumed outside.

**Fix.** It keeps the id as unclear, so the repeat exits with 66, and it lists each such job. Marks are kept as they were.

**Not chosen.** Dropping the id and keeping only its marks would give 71, which `--again` settles without a new id. But runs of 0.5.0 have no marks, a mark may lie beyond the end of another shard's archive, and workers never read marks. Each of those would pay twice.

**Tests.** `TestARestoreDoubtsAndListsOnlyTheRunsAfterItsCut`, and the restore in `TestNobodyIsToldThatAStartedJobNeverRan`. Two older tests expected "done", which was the bug.

**Cost.** A job that only acted elsewhere gives 66 where it gave 0. These ids are in the restore's sum, so all sites must restore with the same release.

**What is left.** A worker's job that wrote nothing because of the bad write stays done, as a refused one stays refused. Its caller was told so.
