# A reader of a quiet prefix got no progress cursors

Found by an independent test of the change feed.

**How it showed.** Transfers across shards locked a record under the reader's prefix, and wrote only others. The reader got one cursor in 20 s, in place of 20.

**Cause.** Any event that might write under the prefix restarted the wait, even if it then yielded nothing.

**Fix.** Only a commit that is yielded restarts it.

**Test.** `TestATransferThatOnlyLocksUnderThePrefixCountsAsQuiet`.

**Cost.** None.
