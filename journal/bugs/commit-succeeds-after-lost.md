# The wrappers committed a grant that they had reported lost

Found by an independent test of the connectors.

**How it showed.** A job of 100 writes stopped when `lost` was set, as the manual asks, and returned. `update` committed the 55 writes that it had, reported
success and spent the job's id. In TypeScript that took no fault: a job that blocks the event loop sees `lost` after 4 s, and the agent holds on for 5.

**Cause.** The wrappers relied on the agent to refuse a late commit. But their `lost` must come before the agent's, or it would be no warning, and in
between the agent accepts. Python's own test slept half a second after the loss, and so stepped over the gap.

**Fix.** `commit` looks at `lost` first. If it is set, the grant is released and the error is `aborted`, so `update` starts again, as in Go.
A loss between that look and the call is harmless, since the job has then finished without seeing it.

**Tests.** `test_a_grant_that_is_reported_lost_is_never_committed` in Python, whose older test no longer sleeps, and "a job that stops when its grant is lost"
in TypeScript. All three failed before.

**Cost.** A whole job that ends in the last tenth of its time, or after a failed `Watch`, is run again although the agent would have taken it.
Workers that have copied a wrapper must copy it again.
