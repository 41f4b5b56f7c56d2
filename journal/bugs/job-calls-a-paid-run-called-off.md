# `job` and `verify` said "called off" of a job that had paid

**Found by** an independent test.

**How it showed.** A run paid and was killed. `call-off` rightly exited with 71. From then on `job`, `verify`, `audit` and every repeat said that the job was called off, as they do of one that never ran.

**Cause.** The call-off saved its memo first, and read the marks afterwards. Only its own caller heard of the doubt.

**Fix.** It [settles the first mark before it saves the id](../calling-off-a-run.md), and saves the unclear memo unless no run has started. No reader had to change.

**Tests.** `TestACallOffReadsTheMarksOfEarlierRuns` and `TestNobodyIsToldThatAStartedJobNeverRan` check the memo by what a repeat is told.

**Ids that 0.6.0 has called off** keep that memo, since an id is written once. So `job`, `Client.Job` and the agent look up the first mark of any job that is called off. If it is a start they give `ErrMayHaveRun`, and no proof. That costs a second lookup for such a job. `e2e/books_test.go` has the case.

A repeat of the `run` still exited with 67, and `audit --job` still said only "called off". Both now read the first mark too. The repeat exits with 66, as it does after a call-off by this release, and the audit says that the job may have been done.
That costs such a repeat one round in the mark's shard. `TestAJobsSearchSaysThatARunHadStartedBeforeItsCallOff` and the rows for 0.6.0 in `cli/run_marks_linux_test.go` show it.

**What is left.** `history --key` lists what one key wrote, and a saved proof shows one write. For such an id that write is a call-off, and neither can show another key's start.
A Go or agent call with that id still gets `ErrCalledOff`. It is another job than the run's, and that one has not been done.
