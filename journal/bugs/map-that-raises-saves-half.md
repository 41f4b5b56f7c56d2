# Python's `update` took a failure in a `map` for its end

Found by an independent test of the wrappers. The fix of [lazy-result-pays-twice](lazy-result-pays-twice.md) had brought it in.

**How it showed.** The map's function called `next` on an empty iterator at the second leg. The first leg was saved, and the job reported as done.

**Cause.** `map` passes on a `StopIteration` from its function, which then looks like its end.

**Fix.** One that comes from a Python function fails a job that has set something, unless that function is its owner's `__next__`, under whatever name.

**What failed.** At first it went by the function's name, and failed any job. An independent test of that showed aliased-next-fails-its-job: a cursor with a decorated `__next__` was refused.

**Test.** `test_only_an_iterator_can_end_a_lazy_result`, which failed before.

**Cost.** The rule goes by the function's name. A `map` that writes is refused if its source ends in some other Python function. Nothing is then committed. [A part stays open](wrapped-map-saves-half.md).
