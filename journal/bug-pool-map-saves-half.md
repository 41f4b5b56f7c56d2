# Python's `update` saved half of a job that returned `pool.map`

Found by an independent test of the wrappers. The last release has it too.

**How it showed.** 2 to 4 of 20 such jobs saved one of their two records.

**Cause.** `update` read the result only if nothing was set, and the pool's threads raced with that test.

**Fix.** An executor's `map` is always read.

**What failed.** Counting only the writes of the job's own thread. An independent test of that showed pooled-job-waits-for-itself: a job that had written through a pool, and returned a generator to read its records back, waited for its own locks.

**Test.** `test_a_lazy_result_is_run_though_another_thread_has_begun_it`, which failed before.

**Cost.** A returned executor's `map` that needs the job's own locks now waits for ever. Other kinds of pool [are not read](bug-lazy-rest-is-never-run.md) once something is set.
