# A job that was delivered again during a cut was paid twice

Found by an independent test of the [fix that lets calls wait](waiters-give-up.md), which caused it in the agent. `add --once --timeout` had it before.

**How it showed.** With a retention of 100 s, a job was delivered again 90 s after it was paid, while its host was cut off for 85 s. The agent's `Apply` and `Acquire` paid it again, and so did `add`.

**Cause.** The Go call saw that it could no longer rule out an earlier commit, and gave `ErrUnavailable`. The loop around it took that for a passing error, and tried again with a fresh watch on the id.
Its own limit covered only a use of the id since the call, and not one before it.

**Fix.** All tries of a call share one watch, which begins with the command or the request, and the loop's own limit is gone. The error has a value of its own, which ends the loop.
The agent gives it as `deadline_exceeded`, which the wrappers do not repeat. An `Apply` with an id [looks at it](short-pause-jams-hot-record.md) before any later try.

**Tests.** `TestALateCallGoesAheadOnlyIfItsIDHasNotLapsed` and `TestOnlyACallThatHasDoneNothingIsRepeated`.

**Cost.** A command with `--once` [gave up after any outage of 54 s](outage-ends-call-with-id.md).
