# After 30 s of outage, the client dropped a job's `MarkDone`

**Found by** an independent test.

**How it showed.** A job acted elsewhere while no coordinator was up, and respites kept its lock. Its `MarkDone` gave `ErrUnknownOutcome` after a second. When a coordinator returned 33 s later, the client sent a release, and the job ran again.

**Cause.** A session gives up on any unsent call whose deadline has passed, once it has waited for 30 s. Such a commit had its caller's deadline.

**Fix.** The session gets no deadline for the commit of a job that may have acted elsewhere, nor for the reservations that it needs in other shards. The caller's context bounds only its own wait. One with no deadline waits for 30 s, as before.

**Not chosen.** The session could end the call and keep the commit. But every other part takes a finished request for one that wants nothing more, and the reservations would still have failed.

**Test.** `TestTheCommitOfAJobThatHasActedElsewhereOutlastsALongOutage`.

**Cost.** A caller with no deadline now gets `ErrUnknownOutcome` in a long outage, where it could get `ErrUnavailable`, and its call takes one timer.
