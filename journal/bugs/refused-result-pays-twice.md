# A Python job whose result is refused is paid again

Closed by [the rule for results](../job-results.md). It is what the fix of [lazy-result-pays-twice](lazy-result-pays-twice.md) left, and was found while making it. d2bb209 does not refuse such a job.

**How it shows.** A job pays outside lockledger, sets nothing, and returns a coroutine or an `async` generator. It gets `TypeError`, and its id stays free.

**Cause.** Such a job looks like `lambda g: later(g)` for an `async` function, which has done nothing and must not spend its id.

**What is mended.** A plain generator that was given the grant was refused too. It is now run like any other, and `test_a_lazy_result_is_run_under_the_locks` has it.

**Why it is open.** A coroutine needs the caller's event loop, which `update` does not have. So it can only commit or refuse, and each is wrong for one of the two jobs. The last release commits, and so reports a job as done that never ran.

**Test.** `test_any_other_result_is_never_run_and_fails_its_job`, and its like in TypeScript.
