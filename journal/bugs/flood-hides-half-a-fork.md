# Flood hides half a fork (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** With a flood of headers, a cheat can push out half of a fork that is eight epochs old, so the other half proves nothing.

**Cause.** A witness keeps a coordinator's void headers for the 16 epochs nearest the present, and invented epochs count.

**Test.** `TestAFloodHidesNoForkOfAnOldEpoch`, which is expected to fail. No fix has been tried since the review.
