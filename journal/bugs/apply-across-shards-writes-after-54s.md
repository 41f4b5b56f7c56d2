# An `Apply` wrote after its 54 seconds

Found by an independent test of the Go client.

**How it showed.** Two `Apply`s waited behind a hold of 65 s. The one across shards then wrote. The one within a shard gave `ErrUnavailable`, but only when the hold ended.

**Cause.** Only the ledger kept the limit, for a job of one shard, and only once that had all its tickets. Across shards an `Apply` is an `Acquire` and a `Commit`, which have none.

**Fix.** The session keeps the limit for both paths. Each request that is a step of an `Apply` has its `RunBy`. At that time a job is released, and the answer shows whether it had run.
A step across shards fails if it still waits for its locks or for room, or if its commit is unsent. The ledger's window stays, for clients that are paused or of the last release.

**Tests.** `TestCallsEndAlikeWithinAndAcrossShards` in the simulator, which runs one table through both paths, and `TestOnlyAPatientApplyOutwaitsALongHold` on real processes.

**Cost.** A request is 16 bytes larger. An `Apply` is withdrawn up to a second early, so that a session looks through its requests about twice a second at most.
