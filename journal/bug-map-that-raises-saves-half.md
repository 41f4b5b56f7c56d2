# Python's `update` took a failure in a `map` for its end

Found by an independent test of the wrappers. The fix of [lazy-result-pays-twice](bug-lazy-result-pays-twice.md) had brought it in.

**How it showed.** The map's function called `next` on an empty iterator at the second leg. The first leg was saved, and the job reported as done.

**Cause.** `map` passes on a `StopIteration` from its function, which then looks like its end.

**Fix.** One that comes from a Python function fails the job, unless that is an iterator's `__next__` or `next`.

**Test.** `test_only_an_iterator_can_end_a_lazy_result`, which failed before.

**Cost.** The rule goes by the function's name. A `map` over an iterator whose `__next__` has a third name is refused, and nothing is committed.
