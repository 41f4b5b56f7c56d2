# Both wrappers reported a generator as done without running it

Found by an independent test of the wrappers. It is what the fix of [python-async-job-spends-its-id](bug-python-async-job-spends-its-id.md) had missed.

**How it showed.** `update` succeeded, wrote nothing and spent the id, for a generator behind a `lambda` in Python and for any generator in TypeScript.

**Cause.** Python looked at the function and not at its result. TypeScript did not look.

**Fix.** Both refuse a result that is a generator, if nothing was set and the job has an exclusive lock or an id. A job that only reads may still return one.

**Tests.** `test_a_job_whose_body_has_not_run_spends_no_id`, and the TypeScript test of the same name.

**Cost.** A job that could write, decides not to and returns a generator is refused too.
