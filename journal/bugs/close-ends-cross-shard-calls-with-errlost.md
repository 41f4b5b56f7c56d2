# Across shards, `Close` ended waiting calls with `ErrLost`

Found by an independent test that recorded calls under faults.

**How it showed.** About a tenth of the calls that held one shard and waited in the next gave `ErrLost` when their client was closed.

**Cause.** Closing the first shard's session loses what it holds, and that ended the whole request before the other's `ErrClosed` came.

**Fix.** A call across shards that ends without its grant gives `ErrClosed` for `ErrLost` once the client is closed, as a commit does.

**Test.** `TestCloseEndsCallsAcrossShardsWithErrClosed`, which failed before.

**Cost.** None.
