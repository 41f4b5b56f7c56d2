# Behind a lying agent, `CallOff` returns nil for a job that has run

Found by an independent test of 0.6.0.

**How it showed.** A `run --once` had started its job and was killed. The agent proved "reused" of the run's mark, which the worker took for no mark, so `CallOff` returned nil and the job could be issued again.

**Cause, fix, tests and cost** are those of [lying-agent-proves-a-false-answer-about-an-id](lying-agent-proves-a-false-answer-about-an-id.md): the echo of a post has no memo. The worker now gets an unknown outcome.

**Elsewhere.** Go's worker also had a list of the errors that need a proof, and `ErrMayHaveRun` was missing from it. It now lists the errors that need none, so a new error is safe by default.
