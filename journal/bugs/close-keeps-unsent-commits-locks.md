# `Close` left the locks of unsent commits held

Found by an independent test of the Go client.

**How it showed.** A client committed 20 values of 2,000 bytes, and closed while the witnesses paused. Eighteen commits gave `ErrClosed`, and their records stayed locked for the whole lease. With 200 large commits no fault was needed.

**Cause.** Large commits wait for credit, and a closing session sent only releases ahead of their turn. It did not count a commit that had been taken back as a release either.

**Fix.** A closing session takes back every commit that cannot leave at once, and sends it as a release. The commit of a pin stays, since its transfer is decided. One with a `Once` id [first gets a second](close-drops-commits-of-ids.md).

**Test.** `TestAClientThatClosesWithUnsentCommitsLeavesNoLock`.

**Cost.** A commit that is still in the client at `Close` gives `ErrClosed`, as the manual says, where it could once slip out during the wait.
