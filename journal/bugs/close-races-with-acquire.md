# `Close` races with a call that has just been granted

**Found by** an independent test whose clients were built with the race detector, and were closed under load.

**How it showed.** The detector reported a write in `Acquire`, of a call with a `Once` id, against a read in the session's turn during `Close`. No answer was wrong.

**Cause.** `Acquire` and an `Apply` across shards made the grant's draft without its mutex, since the caller did not have the grant yet. But the session had it, and since `Close` began to wait for commits with ids, it reads the draft whenever a request ends. No release had that.

**Fix.** Both take the mutex.

**Test.** `TestCloseDoesNotRaceWithTheGrantOfAnID`, under `-race`. The race in `Apply` was found by reading, and has no test: its commit follows at once, and orders the two.

**Cost.** One uncontended lock in each such call.
