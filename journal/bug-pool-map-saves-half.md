# Python's `update` saved half of a job that returned `pool.map`

Found by an independent test of the wrappers. The last release has it too.

**How it showed.** 2 to 4 of 20 such jobs saved one of their two records.

**Cause.** `update` read the result only if nothing was set, and the pool's threads raced with that test.

**Fix.** Only the job's own thread counts.

**Test.** `test_a_lazy_result_is_run_though_another_thread_has_begun_it`, which failed before.

**Cost.** A job that leaves all its writes to other threads has its lazy result read before the commit, like one that sets nothing.
