# Python's `update` saved half of a job that returned `pool.map`

Found by an independent test of the wrappers. The last release has it too.

**How it showed.** 2 to 4 of 20 such jobs saved one of their two records.

**Cause.** `update` read the result only if nothing was set, and the pool's threads raced with that test.

**Fix.** An executor's `map` is read unless the job's own thread has set something.

**What failed.** Counting only the writes of the job's own thread. An independent test of that showed pooled-job-waits-for-itself: a job that had written through a pool, and returned a generator to read its records back, waited for its own locks.
Then, always reading an executor's `map`. Another showed pooled-follow-up-undoes-its-job: a job set its record and returned a pool's mails, and one bounce undid it.

**Test.** `test_a_lazy_result_is_run_though_another_thread_has_begun_it`, which failed before.

**Cost.** If only other threads have written, a returned executor's `map` that fails now fails the job, and one that needs its locks waits for ever. Other kinds of pool, and a `map` inside a `zip` (zipped-pool-map-saves-half), [are not read](lazy-rest-is-never-run.md) once something is set.
