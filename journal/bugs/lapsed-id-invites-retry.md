# The refusal of a call whose id may have lapsed invited its repeat

Found by an independent test of the clients. It was found by reading.

**How it showed.** Go gave `ErrUnavailable` and the commands 75, after which callers repeat a job. That repeat is the double payment which the refusal had stopped.

**Cause.** Only the agent told this error from an outage.

**Fix.** Go has `ErrLapsed`, which is still an `ErrUnavailable`, as the last release promised. Commands exit with 1, and `run` with 125.

**Test.** `TestAnIDThatMayHaveLapsedInvitesNoRepeat`.

**Cost.** A Go program must check for it before it retries.
