# Credit lets reads pass writes (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** By slowing its rounds, a leader can keep a client's writes of 512 bytes or more waiting in that client for seconds, while others' reads pass them.

**Cause.** Slow rounds shrink the client's credit, and the witnesses cannot protect a write that has not been sent. With writes of 100 bytes the read does not pass.

**Not tried.** A client could relay a write that has long waited for credit, since witnesses [protect waiting relays](late-read-passes-a-queued-write.md). But its renewals would queue behind that frame, and a deadline could no longer remove it. Sending only the records' names can deadlock: two clients' waiting writes would each bar a frame that the other must follow.

**Test.** `TestSlowRoundsLetNoReadPassWritesThatWaitForCredit`, which is expected to fail. No fix has been tried since the review.
