# When a netting job with many readers behind it ends, unrelated holders lose their locks

**Found by** an independent test.

**How it showed.** A job held 4,096 records, and 480 readers of all of them waited. Its commit stopped the shard for 4 s, and an idle holder of another record lost its lease.

**Cause.** A batch granted every ticket that became due in it, which here was two million. Only its bytes were bounded.

**Fix.** From rules 6 a batch grants about 32,768 waiters for its own operations, and as many that earlier batches have left. The rest are stalled, as a waiter with no room for its value already is. They keep their places, their sessions take turns, and the leader cuts the next batch at once.
A record's first waiter is always granted, so another record's hand-off does not wait behind the readers.

**Test.** `TestAWideReleaseGrantsItsReadersOverSeveralBatches`. On real processes the commit now returns in 0.3 s, and no lock is lost.

**Cost.** One counter for each grant to a waiter. While a record's readers are stalled, a new read of it is sent back and asked again.

**Left.** The releases in one batch are not paced, so one key can still close a million tickets at once. And a witness still answers no plea during a replay, since it finds the pleader's key in the ledger.
