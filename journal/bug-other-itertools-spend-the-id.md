# Python's `update` reported `accumulate` as done without running it

Found by an independent test of the wrappers. The last release has it too.

**How it showed.** A job that returned `accumulate`, `takewhile` or `zip_longest` wrote nothing and spent its id.

**Cause.** The wrapper's list named three types of `itertools`.

**Fix.** It takes them all but those that never end, and `groupby`, whose groups do not keep. [The rest stays open](bug-lazy-rest-is-never-run.md).

**Test.** `test_a_lazy_result_is_run_under_the_locks`, which failed before. The tester also found it weaker than a test that it had replaced, so it checks shared locks and the spent id again.

**Cost.** That of [lazy-result-pays-twice](bug-lazy-result-pays-twice.md).
