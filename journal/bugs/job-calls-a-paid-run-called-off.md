# `job` and `verify` said "called off" of a job that had paid

**Found by** an independent test.

**How it showed.** A run paid and was killed. `call-off` rightly exited with 71. From then on `job`, `verify`, `audit` and every repeat said that the job was called off, as they do of one that never ran.

**Cause.** The call-off saved its memo first, and read the marks afterwards. Only its own caller heard of the doubt.

**Fix.** It [settles the first mark before it saves the id](../calling-off-a-run.md), and saves the unclear memo unless no run has started. No reader had to change.

**Tests.** `TestACallOffReadsTheMarksOfEarlierRuns` and `TestNobodyIsToldThatAStartedJobNeverRan` check the memo by what a repeat is told.

**Ids that 0.6.0 has called off** keep that memo, since an id is written once. So `job`, `Client.Job` and the agent look up the first mark of any job that is called off. If it is a start they give `ErrMayHaveRun`, and no proof. That costs a second lookup for such a job. `e2e/books_test.go` has the case.

**What is left.** For such an id, `history`, `audit`, a proof that was saved earlier and a repeat's `ErrCalledOff` still give the memo. A new `call-off` gives the true answer.
