# A failure in a wrapped `map` passes for its end

Closed by [the rule for results](../job-results.md), which refuses the iterator. Found by an independent test of the fix of [map-that-raises-saves-half](map-that-raises-saves-half.md). The last release saves none of such a job, and spends its id.

**How it shows.** The same `map` inside `chain` or a generator expression saves its first leg alone.

**Why it is open.** The outer iterator swallows the `StopIteration`, as `list` would inside the job. Nothing of it reaches `update`, which sees a result that has ended.

**Test.** `test_any_other_result_is_never_run_and_fails_its_job`, and its like in TypeScript.
