# A `run --once` in a sandbox recorded a job that the outer `run` had stopped

**Found by** an independent test.

**How it showed.** The inner `run` had its own process ids and a clean environment. The outer one was killed, the job exited with 0 on SIGTERM before its credit, and it was recorded as done.

**Cause.** `run` distrusted a success after a signal only if a variable told it of a hidden outer `run`. But a service manager's SIGTERM stops a job halfway just as well.

**Fix.** No `run --once` records a success after a signal to stop, whoever sent it. It exits with 76, and the job stays in doubt. The search for an outer `run` now serves only the status of a run without `--once`.

**Tests.** "or succeeds" in `TestAJobThatMayHaveRunWaitsForAPerson`. Two rows of `TestTheJobIsItsWholeProcessTree` expected such a success to be recorded, and now expect 76.

**Cost.** A job that hears the signal and still finishes its work needs `--again -- true` to be recorded. That includes one which takes SIGHUP to mean "reload".
