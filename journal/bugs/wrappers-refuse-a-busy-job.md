# The wrappers never committed a job that kept them from renewing

Found by an independent reading of the fix of [commit-succeeds-after-lost](commit-succeeds-after-lost.md), which brought it about.

**How it showed.** A job that blocked Node's event loop, or Python's interpreter, for over 4 s was run again and again, even with a hold of a minute. The release before committed it.

**Cause.** The commit read the clock, and took a promise that had run out for a loss that the job had seen. The agent still had the locks.

**Fix.** A commit is refused only if the job may have seen the loss, and so may have stopped halfway. Otherwise the agent decides, as it knows whether the locks have lasted.

**Test.** One in each wrapper's tests, which move the clock on under a job that never looks. Both failed before.

**Cost.** None.

The same reading found that the Python wrapper had come to need a clock that Windows lacks. It falls back on `time.monotonic` there, which was not run on Windows.
