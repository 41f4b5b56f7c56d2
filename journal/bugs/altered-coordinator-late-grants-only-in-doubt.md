# A leader can hide late grants as doubtful

**Found by** an independent test of cheating coordinators.

**How it showed.** The leader delayed grants by 250 ms. It sent the batch that queued each request to one majority, and the batch that granted it to another. `audit` had all 20 in doubt and none late.

**Cause.** A witness notes no time for a batch that it fetched from a peer. `Dates.Since` needs one majority with times for both batches, so the wait for the lock stays unknown.

**Fix.** A witness in good standing also dates the batches of its epoch that it fetches. Its time is late, but at most f are late for each of two certified batches, so the middle of the differences lies among the true ones.
Such times are kept out of the comparison of clock rates.

**Test.** `TestAWitnessDatesTheBatchesThatItHasToFetch`, with the cheat `rotate-majorities`. The fix costs nothing.
