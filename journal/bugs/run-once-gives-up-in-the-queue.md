# `run --once` leaves a success unrecorded if it loses its place in the queue

**Found by** reading the code.

**How it showed.** `run` was paused after its job had succeeded, and lost its lock. It queued for the lock again, and was paused for another lease. It then exited with 74, and the next `run` did the job again.

**Cause.** `record` asked for the lock once after each loss. The first wait of `run` repeats a request that ends with `ErrLost`, and this one did not.

**Fix.** It uses `patient.Insist` too. That costs nothing.

**Test.** `TestTheJobIsItsWholeProcessTree`, in "and though its place in the queue is lost after that".
