# Python's `update` reported an `async` job as done without running it

Found by an independent test of the wrappers, by reading.

**How it showed.** Given an `async def` or a generator function, `update` returned without an error. It had written nothing and spent the id, so every later try was told that the job was paid.

**Cause.** Calling such a function does not run its body, and the wrapper committed whatever had been set.

**Fix.** It raises `TypeError` before the commit. A plain function that sets values and returns a coroutine works as before.

**Test.** `test_a_job_whose_body_has_not_run_spends_no_id`.

**Cost.** None.
