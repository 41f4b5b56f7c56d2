# Feed reader waits and grows (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A reader of the change feed waits for a dead worker's transfer for that worker's lease, and keeps all later commits in memory meanwhile.

**Cause.** Only the shard that still has the records locked knows their old values, and later commits may depend on the transfer. The test shows the wait, and measures no memory.

**Test.** `TestADeadWorkersTransferHoldsUpNoLaterCommit`, which is expected to fail. No fix has been tried since the review.
