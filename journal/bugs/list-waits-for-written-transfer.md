# `List` waited a dead worker's lease for a transfer that was written

Found by an independent test of the fix of [list-misses-acknowledged-name](list-misses-acknowledged-name.md), which brought it about.

**How it showed.** A worker with a lease of a minute made names in two shards, and exited without `Close`. A listing that ran meanwhile took 61 s.

**Cause.** It waited until the home had forgotten the commit. That takes the worker's word, which follows up to 50 ms after the call has returned, or else its lease.

**Fix.** After each pause it also looks whether the pins are still open.

**Test.** `TestAListingWaitsOnlyUntilThePinsHaveEnded`, which timed out without that look.

**Cost.** A listing that waits scans the shard's locks at each pause, so once a second in the end.
