# A worker's waiting reads keep its holder from reading

**Open. Found by** an independent test of the wrappers, after [a like case](wrapper-holder-read-deadlocks.md) was fixed.

**How it shows.** A Python worker holds `hot`. Half of its open files go to calls of `get` for `hot` and `rate`, which wait. The holder's own read of `rate` gets no socket, though the manual leaves an eighth of the files to holders and their jobs. By the code, TypeScript does the same, and so do calls for many different records once they have seven eighths of the files.

**Cause.** A wrapper knows neither which calls are a job's, nor which record a call waits for. A job's read has the share of any other.

**No fix was tried.** Two were weighed. Marking the calls that `update`'s function makes would miss its threads, and every job under `acquire`. Letting a read with no room ask for a moment on a spare socket would cover all, but it would lose its place each time, and hundreds would take turns at it.

**Test.** `test/known/waiting-reads-starve-a-job`.
