# After 49 s, `add` and the agent's `Apply` went to the back of the queue

Found by an independent test of the [fix that lets calls wait](waiters-give-up.md), which caused it.

**How it showed.** Behind a hold of 62 s, a `get` that came 10 s after an `add` read the value from before it, and an `Apply` overwrote a later `put`.

**Cause.** To get past the ledger's window, such a job was withdrawn and queued again as an `Acquire`.

**Fix.** The job keeps its tickets. Once it has waited for 5 s, its session sends a `Forget` with its number, which under rules 2 ends its window. That is safe, since an id with an open ticket cannot lapse.
The operation already existed, and did nothing to a job, so no format changes. Ending every waiting job's window would have taken the limit from clients of the last release.

**Tests.** `TestAWaitingApplyCanHaveItsWindowForgotten`, and the later read in `TestOnlyAPatientApplyOutwaitsALongHold`.

**Cost.** Nine bytes for such a job. While a shard is still under rules 1, the job is late at its turn and queues again.
