# Both wrappers reported a generator as done without running it

Found by an independent test of the wrappers. It is what the fix of [python-async-job-spends-its-id](python-async-job-spends-its-id.md) had missed.

**How it showed.** `update` succeeded, wrote nothing and spent the id, for a generator behind a `lambda` in Python and for any generator in TypeScript.

**Cause.** Python looked at the function and not at its result. TypeScript did not look.

**Fix.** Both refused a result that is a generator, if nothing was set. [lazy-result-pays-twice](lazy-result-pays-twice.md) has the rule that replaced this.

**What failed.** At first a job with only shared locks was spared. An independent test of the change showed that its body then runs after the release, with no lock, and named that shared-async-job-runs-unlocked.

**Tests.** `test_a_job_whose_body_has_not_run_spends_no_id`, and the TypeScript test of the same name.

**Cost.** A job that had run, set nothing and returned another function's generator was refused too, and so paid again.
