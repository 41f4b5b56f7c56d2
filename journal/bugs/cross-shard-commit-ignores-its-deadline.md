# A `Commit` across shards went by its `Acquire`'s deadline

Found by an independent check of recorded calls.

**How it showed.** In an outage of 40 s, a commit with 90 s to go gave up after 31 s, with an unknown outcome. One with no deadline waited for as long as its `Acquire` might have. A `Release` gave up after 30 s whatever its deadline, in one shard too.

**Cause.** Only the path within a shard passed the commit's deadline on. A reservation had none, and a release's was ignored.

**Fix.** `Commit` and `Release` give their deadline to each leg's last step, and to the reservations. Once the home has committed, a call waits 30 s at most for a pin's shard, and then gives nil.

**Tests.** The cases of `Commit` and `Release` in `TestCallsEndAlikeWithinAndAcrossShards`, and `TestASavedTransferWaitsOnlySoLongForItsPinsShard`.

**Cost.** None.
