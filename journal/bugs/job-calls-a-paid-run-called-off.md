# `job` and `verify` said "called off" of a job that had paid

**Found by** an independent test.

**How it showed.** A run paid and was killed. `call-off` rightly exited with 71. From then on `job`, `verify`, `audit` and every repeat said that the job was called off, as they do of one that never ran.

**Cause.** The call-off saved its memo first, and read the marks afterwards. Only its own caller heard of the doubt.

**Fix.** It [settles the first mark before it saves the id](../calling-off-a-run.md), and saves the unclear memo unless no run has started. No reader had to change.

**Tests.** `TestACallOffReadsTheMarksOfEarlierRuns` and `TestNobodyIsToldThatAStartedJobNeverRan` check the memo by what a repeat is told.

**What is left.** An id is written once, so one that 0.6.0 has called off keeps that memo, and its proof says so. A new `call-off` of it gives the true answer, as does `job ID#run-1`.
