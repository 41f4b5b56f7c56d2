# A job that hid a failure before its first write was saved as done

**Found by** a review of what the manual admits.

**How it showed.** A job of `update` caught its own exception, or never looked at a task's, and returned. Its id was saved as done with no record changed, and every repeat was told so.

**Cause.** [The rule of `keep`](wrapper-saves-half-a-job.md) spared a job that wrote nothing, so such a job looked like one that declines.

**Fix.** In Python, TypeScript and Java, a job with an id must set, delete or keep each exclusive record even if it writes none. Otherwise its id is marked as failed, and `update` raises.

**Test.** `test/streams`, `test_a_job_with_an_id_accounts_for_each_record`.

**Cost.** A break, and no small one: a correct job that declines under an id fails until it calls `keep`. Twelve of the packages' own tests had such a job.

**Not chosen.** Leaving the id free: a payment that was declined could be paid by its next delivery. Marking it as failed and returning as usual: the first caller would still count it as done.

**What no rule sees.** A job with only shared records, and one that hides a failure after it has accounted for all.
