# Early commits on a hot record overrun the session's quota

**Found by** an independent test of the Go client.

**How it showed.** One client made 15,000 `Update`s that each locked the same document of 60 KB. The healthy cluster dropped its session: thousands of calls gave `ErrUnknownOutcome`, and an unrelated lock was lost. It now takes `WithEarlyCommits` to show this.

**Cause.** `waitsBefore` counts a value once for a session's neighbouring waiters, expecting one writer at a time. Early commits share frames, and each releases another whole grant, until `weigh` drops the session.

**Fix.** A waiter whose grant finds no room is asked again. See [timed-out-waiters-drop-their-session](timed-out-waiters-drop-their-session.md).

**Test.** `TestAQueueThatPassesAtOnceCostsItsClientNoLock`.

On three busy cores, the 15,000 calls then all succeeded, in 20 to 50 s. A call that is asked again after an offer gets no second one, and commits in the ordinary way.
