# A job with many ids could not be looked up

**Found by** an independent test.

**How it showed.** For an `Apply` with 256 ids and 3,000 records, `Job` took the archive to 2.5 GB, and failed with a message of 526 MB.

**Cause.** Each write's line had all of the commit's ids with their proofs.

**Fix.** Only the job's own line has them. A write in the id's shard is tied to it by its request, and no checker read the copies. The same question now takes 27 MiB more.

**Test.** `TestAWideJobHasItsIDsOnceAndIsProvedInOnePass`.

**Cost.** None. A line's lists of ids could always be empty, so the format and the rules are unchanged.

**Left.** A reply may have 256 MiB, so a job that overwrites more than that in old values can be read only with `--archive`.
