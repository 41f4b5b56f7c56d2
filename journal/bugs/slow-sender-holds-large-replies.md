# A leader that sends slowly can hold a large reply (open)

Found by a review of what the [fix for large replies](large-replies-collapse-the-client.md) had cost. The first release asked every witness for a copy after 300 ms, whatever its size.

**How it shows.** A leader keeps some bytes coming, and never the reply. One of over 16 KiB then comes from a witness only after a second for each 32 KiB, or when a holder's lease is nearly out.
While the client's witnesses are slow to answer too, one of over 2 KiB can be held for 0.7 of the lease, and at most 7 s. The request is in the log on time, and no lock is lost.

**Cause.** The client cannot tell that leader from a thin link, on which a copy would double the wait.

**Tried.** Asking for the copy whenever the witnesses answer a greeting at once. A link that serves each connection in turn passes greetings at once however full it is.
`TestALargeReplyIsSentOnce` then had its reply three times, so we took that back.

We also took the slowest link for 512 KiB a second, in place of 32. The test's reply of 128 KiB then came after 0.9 s, in place of 4 s, so its symptom went. But one of a MiB was still held for 4 s.
And an honest leader's client, with 100 KB a second on each connection, got the smaller reply twice. That only moves the bound, so we took it back.

**Left to try.** Timing a sample from a witness would give the link's true rate. It must outlast the burst that a shaper allows.

**Test.** `TestALeaderThatSendsSlowlyHoldsNoLargeReply`, which is expected to fail.
