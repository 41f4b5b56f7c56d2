# Slow change costs locks (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A hand-over that stalls for longer than a lease and a respite costs holders their locks.

**Cause.** A witness gives no respite once its log has the stop, since the new set may already be expiring the holder.

**Test.** `TestAHolderOutlastsAHandOverThatStalls`, which is expected to fail. No fix has been tried since the review.
