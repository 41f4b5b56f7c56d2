# Python's `update` reported `accumulate` as done without running it

Found by an independent test of the wrappers. The last release has it too.

**How it showed.** A job that returned `accumulate`, `takewhile` or `zip_longest` wrote nothing and spent its id.

**Cause.** The wrapper's list named three types of `itertools`.

**Fix.** It names all that read another iterator lazily, but `cycle`, `tee` and `groupby`, which cannot be read ahead. [The rest stays open](lazy-rest-is-never-run.md).

**What failed.** Taking every type that ends. An independent test of that showed permutations-are-read-under-lock: six billion were listed before the commit.

**Test.** `test_a_lazy_result_is_run_under_the_locks`, which failed before. The tester also found it weaker than a test that it had replaced, so it checks shared locks and the spent id again.

**Cost.** That of [lazy-result-pays-twice](lazy-result-pays-twice.md).
