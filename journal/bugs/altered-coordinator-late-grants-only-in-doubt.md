# A leader can hide late grants as doubtful

**Found by** an independent test of cheating coordinators.

**How it showed.** The leader delayed grants by 250 ms. It sent the batch that queued each request to one majority, and the batch that granted it to another. `audit` had all 20 in doubt and none late.

**Cause.** A witness notes no time for a batch that it fetched from a peer. `Dates.Since` needs one majority with times for both batches, so the wait for the lock stays unknown.

**Open.** No fix has been tried.

**Case.** [test/known/altered-coordinator-late-grants-only-in-doubt](../../test/known/altered-coordinator-late-grants-only-in-doubt)
