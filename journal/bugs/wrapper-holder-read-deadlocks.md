# A holder could not read a record that its waiters would share

**Found by** an independent test of the wrappers' lines of calls.

**How it showed.** A worker with the usual 1,024 open files held `hot`, and 600 of its updates waited for `hot` with a shared lock on `rate`. The holder then read `rate`. That call got no socket until its timeout, though a command read the record at once. Both wrappers did this. If the updates shared another record, the read was answered.

**Cause.** Calls that name the same record as an open call may take only half of the files, since they would probably wait anyway. The updates had taken that half. [The rule that lets a job read](wrappers-waiters-starve-a-jobs-read.md) did not apply, because they named `rate` too.

**Fix.** For a call that only reads, the records that writers share do not count. It cannot wait behind those claims. Other reads still count, or many reads of one held record would take the files that its holder needs.

**Tests.** `test_a_holder_can_read_a_record_that_its_waiters_would_share`, and a like one in TypeScript.

**Cost.** None was seen.

**What is left.** Waiters that are themselves reads [can still do this](waiting-reads-starve-a-job.md).
