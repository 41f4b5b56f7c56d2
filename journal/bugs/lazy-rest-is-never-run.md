# A job that leaves some of its writes to a generator is saved without them

Closed by [the rule for results](../job-results.md). It is what the fix of [generator-expression-spends-its-id](generator-expression-spends-its-id.md) left, and was found while making it. d2bb209 has it too.

**How it shows.** A job sets one record, and returns a generator that would set another. `update` commits the first and spends the id. The second `set` raises, but only if the caller reads the generator.

**Cause.** Both wrappers run a result only if nothing was set, and only if they know its type. They do not look inside a list, say.

**What was ruled out.** Running every generator. One that is meant to list what the job has written would run before the commit, and give the old names.

**Test.** `test_any_other_result_is_never_run_and_fails_its_job`, and its like in TypeScript.
