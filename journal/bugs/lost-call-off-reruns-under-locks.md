# A lost call-off ran again under held locks

Found by an independent test, before any release had it.

**How it shows.** A `CallOff` waits behind its job, and its session expires. Behind an agent it then ended as unknown, and the worker reported an honest agent as a liar.
A direct client skipped the answer "forgotten", which only an `Apply` gets.

**Cause.** An `Apply` that has waited for credit goes as a request for its locks, and is tried again under locks if that is lost. The client did so after any `ErrLost`, also for a call-off.

**Fix.** It tries again only if the request had really become an acquire. Any other gives `ErrLost`, as before.

**Test.** `TestACallOffWhoseSessionExpiresGetsItsAgentNoBlame`.
