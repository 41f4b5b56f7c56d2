# A client that was narrowed in an outage still commits outside

**Found by** an independent test that records every call under faults, and renews a confined key meanwhile.

**How it showed.** The owner was offline, so no shard had been handed the narrower certificate. A holder lived on respites for longer than its lease, took the certificate up, and refused new calls outside it.
Its `Commit` of a record outside then returned nil once the leader was back, and the write was saved.

**Cause.** Only the log refused such a commit, and only after the session's renewal. A session that has heard nothing for a lease frames nothing, so the renewal waited in the client. Commits are packed before all that waits.

**Fix.** A commit, early or not, checks its claims against the client's certificate, as a new call does. If they are outside, it releases the locks and gives `ErrDenied`.
A call that was already on its way when the certificate came can still be served, as it could have been a moment sooner.

**Test.** `TestAClientThatIsNarrowedInAnOutageCommitsNothingOutside`, on real processes. It does not cover the early commit, which has the same check.

**Cost.** One more comparison of each name with the prefixes, for a confined key.
