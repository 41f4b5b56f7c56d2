# Java saved a debit without its credit

**Found by** an independent test.

**How it showed.** A job ran one task for each account and joined both. The credit's task failed unseen, and `update` committed the debit.

**Cause.** [The rule of `keep`](wrapper-saves-half-a-job.md) was only in Python and TypeScript.

**Fix.** Java has `Grant.keep` and the same rule. `update` marks the id as failed and throws `IllegalStateException`. A loss is looked at first, so a job that has stopped for one is still run again.

**Test.** `test/streams`, `test_a_job_with_an_id_accounts_for_each_record`.

**Cost.** A break: a Java job that leaves an exclusive record as it is must keep it.
