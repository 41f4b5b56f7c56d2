# Behind an agent, a short outage dropped a job's `MarkDone`

**Found by** an independent test of [the lease on a key](revoked-key-served-by-agent.md), which had caused it.

**How it showed.** A job called `MarkDone` 3 s into an outage that outlasted its lease. Nothing was saved, and the job ran again.

**Cause.** The mark waited for the witnesses' word on its key before the session had it. So the grant ran out as any held one does, where a commit that had been sent would have been saved.

**Fix.** An ending waits for that word only until the witnesses have been silent for a second, or the grant has 200 ms left. It then goes by their last word. The caller's deadline plays no part, or a revoked key could use one to skip the wait.

**Test.** `TestCallsOutlastAnOutageInWhichNoKeyIsConfirmed`.

**Cost.** An agent cannot tell an outage from being cut off. So a revoked key can commit a grant that it already had, if its agent is cut off during the order and is back within the lease, or wakes from a pause in those last 200 ms. To close that, the session would have to keep a commit back without giving up its locks. [That has since replaced this fix](revoked-key-commits-at-a-cut-off-agent.md).
