# A Python job whose result is refused is paid again

Open. It is what the fix of [lazy-result-pays-twice](bug-lazy-result-pays-twice.md) left, and was found while making it. d2bb209 does not refuse such a job.

**How it shows.** A job pays outside lockledger, sets nothing, and returns a coroutine, an `async` generator, or a generator function's result with the grant as an argument. It gets `TypeError`, and its id stays free.

**Cause.** Such a job looks like `lambda g: lazily(g)`, which has done nothing and must not spend its id.

**What is left to try.** The generator could be run like any other, but `test_a_job_whose_body_has_not_run_spends_no_id` requires its refusal. A coroutine needs the caller's event loop, which `update` does not have.

**Test.** [refused-result-pays-twice](../test/known/refused-result-pays-twice).
