# Growing values drop sessions (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** If values grow by [tens of MiB](../../docs/operations.md#the-allowance) while requests wait for them, a live client loses its session and its locks.

**Cause.** A request is admitted by its values' size when it is made. If its grant then passes the limit, the session is dropped. The test scales that limit down.

**Test.** `TestAWaiterKeepsItsOtherLocksWhenAValueGrows`, which is expected to fail. No fix has been tried since the review.
