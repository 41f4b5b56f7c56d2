# The agent's first call with a longer lease gave up in an outage

Found by an independent test of the clients.

**How it showed.** An `Acquire` with a `leaseMs` that the agent had not yet used was `unavailable` after 10 s, though its caller still waited.

**Cause.** The client for that lease was opened outside the loop that repeats a call.

**Fix.** It is opened within each try.

**Test.** `TestTheFirstCallWithALongerLeaseOutwaitsAnOutage`.

**Cost.** None.
