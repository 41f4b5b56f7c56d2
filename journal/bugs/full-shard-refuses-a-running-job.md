# A job that held its id before the shard filled could not commit

**Found by** an independent test of jobs and ids.

**How it showed.** A job held its id and a record, and acted elsewhere. The shard filled. Its commit changed `open` to `paid`, and got `ErrFull`, so its repeat ran.

**Cause.** `endsEarlierJob` excused the id only if the commit wrote nothing else.

**Fix.** Since [room for an id is checked at the grant](full-shard-repeats-outside-job.md), a commit is now judged by its records alone. A pin likewise reserves no room for its id.

**Test.** `TestAFullShardRecordsEveryJobThatItGrants`, under rules 3 and 4.

**What was left.** A commit that added a record or made values longer [was still refused](full-shard-frees-a-held-id.md), with its id.
