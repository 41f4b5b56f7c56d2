# `Close` leaves the lock of a stale early commit

**Found by** an independent test of the Go client.

**How it showed.** An `Update` committed early on a value that was never certified, and its client closed in the outage. Afterwards the request was granted, and the record stayed locked for the whole lease. It now takes `WithEarlyCommits` to show this.

**Cause.** `Session.Close` skips requests that are already closing. A stale early commit keeps its grant, and is released only on an answer for which the closed client does not wait.

**Fix.** A closing session sends a release behind each early commit whose grant it has not seen certified with the same values. If the commit is saved, the release finds nothing. That costs one frame, and only such a client pays it.

**Test.** `TestAClientThatClosesOnAStaleEarlyCommitLeavesNoLock`.
