# An inner `run --once` records a job that the outer `run` stopped for a lost lock

**Found by** an independent test of the clients and connectors.

**Promise.** A job is reported as done only if it was. One that is stopped for a lost lock has status 76, and leaves its id free.

**How it shows.** Under `run books -- run --once settle job`, the program exits with 0 on SIGTERM. The outer `run` was paused, or killed, so its guard stopped the program halfway. The inner one recorded a success, and every repeat was skipped with status 0. With one `run`, or with `--once` on the outer, the repeat runs.

**Cause.** The outer guard sends SIGTERM to every process of its job. The inner `run` cannot tell that from an operator's, after which it takes the program's status 0 for a success. It records that in the tenth of a lease before SIGKILL.

**Fix.** A guard changes its process's name before it sends SIGTERM to its job. Before a guard reports a success, it looks for that name among its ancestors, and gives status 76 if it is there. Guards adopt orphans, so the outer one is an ancestor whatever lies between the two.

**Test.** `TestTheJobIsItsWholeProcessTree`, in "an inner run records no job that the outer has stopped".

**Rejected.** Telling the inner `run` by a signal. A shell between the two can pass SIGTERM on before the outer guard's walk gets there, and a walk beforehand would use up a large job's grace.

**Limits.** It needs `/proc`, so it does not hold on macOS, or for an inner `run` in another namespace of process ids. Those were [mended later](hidden-run-records-half-a-job.md).
