# Later calls pass waiters (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** After slow rounds, a busy client holds back calls whose deadline is near, and later calls pass them. Python and TypeScript calls beyond their share of [open files](../../docs/wrappers.md#processes-and-open-files) wait in no fixed order.

**Cause.** A full window sheds the calls that its recent rounds say cannot finish. The test shows only the Go client.

**Test.** `TestACallWithANearDeadlineKeepsItsTurnAfterSlowRounds`, which is expected to fail. No fix has been tried since the review.
