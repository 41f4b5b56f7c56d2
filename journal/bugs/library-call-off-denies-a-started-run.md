# A program's `CallOff` succeeded for a job that `run` may have done

**Found by** reading what [the command's fix](call-off-denies-a-started-run.md) had left.

**How it showed.** A job paid, and its `run` was killed. `CallOff` in Go, at the agent and in each wrapper then reported that the job had written nothing and never would.

**Cause.** Only the command read the [marks](../run-marks.md). We had kept them out of the library to save two rounds, on a call that is rare and whose answer people act on.

**Fix.** `Client.CallOff` stops the job and then reads the marks, and the command and the agent call it. If the last mark is a start, the error is the new `ErrMayHaveRun`, or the reason `may-have-run`.
Its code is `deadline_exceeded`, as for `too-old`, since callers take `failed_precondition` for a refusal. If the marks cannot be read, the outcome is unknown. Package `runmarks` has their names and the search, which `run` uses too.

A wrapper that checks proofs used to succeed on a proof of the stop, whatever the agent said. It now also needs the agent's `Done`. A Go client behind an agent reads the marks itself, with proofs.

**Not chosen.**
- Each wrapper reads the marks with proofs. That is the same search in four languages, and it would add little: an agent may write any id, so one that lies can save a failure after the last start and prove that.
- The doubt is saved in the job's id, as the memo of an id that is too old, which all wrappers know. The marks would have to be read before the call-off, and a run could start in between. Ids that 0.5.0 has called off would stay wrong.

**Test.** `TestACallOffReadsTheMarksOfEarlierRuns`, directly and through agents, and one case in each wrapper.

**Cost.** A call-off that stops a job takes three rounds where it took one, and waits for the marks' shard. The job is stopped after the first. In a frozen cluster the marks cannot be read, so the repeat of a call-off has an unknown outcome.

**What is left.** A wrapper of 0.5.0 that checks proofs still ignores the agent's word. Upgrade it.
