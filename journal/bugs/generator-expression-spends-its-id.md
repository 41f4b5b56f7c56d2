# Python's `update` reported a generator expression as done without running it

Found by an independent test of the wrappers.

**How it showed.** A job whose `set` calls were in a generator expression or a `map` wrote nothing and spent its id. Each repeat was told `already_exists`.

**Cause.** The refusal of lazy jobs spared generator expressions, and did not know `map`.

**Fix and cost.** Those of [lazy-result-pays-twice](lazy-result-pays-twice.md): the result is run under the locks. [A part stays open](lazy-rest-is-never-run.md).

**Test.** `test_a_lazy_result_is_run_under_the_locks`.
