# A mark with an ended context freed the job's id

**Found by** an independent test of jobs and ids.

**How it showed.** A job's context ended while it called another service. `MarkFailed` with that context released the id, and the next delivery acted again.

**Cause.** Every commit was turned into a release if its context had ended, or ended before the commit had left the client. That is right only for a job that has done nothing else.

**Fix.** A grant from `Acquire` that holds an id never takes back its `Commit`, `MarkDone` or `MarkFailed`. If the context has ended beforehand, the call waits for up to 2 s, as `Close` would, so that it usually returns nil and the program can exit. `Update` and `Apply` are as they were.

**Test.** `TestAJobThatHasActedElsewhereIsRecordedThoughItsContextHasEnded`.

**Cost.** Ending the context no longer stops such a commit; `Release` does. In an outage it gives `ErrUnknownOutcome`, where it could sometimes say that nothing was written.

**Not chosen.** Keeping the grant for a second call would leak the locks of every program that takes an error from `Commit` for the grant's end.
