# An early refusal crashed the TypeScript worker

Found by an independent test of the connectors.

**How it showed.** A worker with a stale token sent 6 MiB, caught the `unauthenticated`, and then died of an unhandled EPIPE.

**Cause.** `events.once` takes its error listener away when the response comes. The request was still being written, and its failure had no listener.

**Fix.** Each request has a listener for as long as it lives. Reading the body of a caller without a token would also have hidden it, but only for this one refusal.

**Test.** "The agent is reached on TCP with its token", which failed before.

**Cost.** None.
