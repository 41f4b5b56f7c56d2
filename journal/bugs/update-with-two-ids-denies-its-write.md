# An `Update` with several ids says that nothing was written, of a saved write

**Found by** an independent test of the core.

**Promise.** After any error but `ErrUnknownOutcome`, the call wrote nothing. An `Update` that repeats after an unknown outcome gives `ErrAlreadyCommitted` or `ErrUnknownOutcome` if that commit was saved.

**How it showed.** The commit of an `Update` with an id in each of two shards met an outage of 35 s. The first shard returned, and saved it. The caller gave up while the second was still away, and got `ErrUnavailable`.

**Cause.** The second attempt gets `ErrAlreadyCommitted` from the first id, so `repeat` drops its doubt. `forAllIDs` then asks about the other id, and returns that question's error as the call's. By reading, `ErrFrozen`, `ErrClosed`, `ErrDenied` and `ErrTooOld` can come the same way. The fix for [one-done-id-hides-the-others](one-done-id-hides-the-others.md) brought this.

**Open.** No fix has been tried.

**Case.** [test/known/update-with-two-ids-denies-its-write](../../test/known/update-with-two-ids-denies-its-write)
