# Credit lets reads pass writes (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** By slowing its rounds, a leader can keep a client's writes of 512 bytes or more waiting in that client for seconds, while others' reads pass them.

**Cause.** Slow rounds shrink the client's credit, and the witnesses cannot protect a write that has not been sent. With writes of 100 bytes the read does not pass.

**Test.** `TestSlowRoundsLetNoReadPassWritesThatWaitForCredit`, which is expected to fail. No fix has been tried since the review.
