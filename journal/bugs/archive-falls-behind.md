# At a distance the archive fell behind for good

Found by an independent test of backups.

**How it showed.** With a round trip of 60 ms the archive copied 3 MB a second, against 9 to 21 that the documented load writes. Its lag grew until the witnesses dropped the log.

**Cause.** Each 512 KiB cost two round trips, one for the log and one for the witnesses' times. Only nodes were given larger replies.

**Fix.** A reader that is behind asks for 4 MiB, as long as replies come within a second, and witnesses give clients that too. At 60 ms it now keeps up with 10 MB a second, with a lag of 5 s.
At 21 MB a second offered, on a machine under other load and through a relay in Python, it copied 16 and its lag grew to 20 s in 80. So the full load at that distance is not shown.
Asking for the times beside the next fetch would double the rate again, but a link carries one request at a time.

**Tests.** `TestAReaderThatIsBehindAsksForLargerReplies` and `TestAClientGetsALargerReplyWithinTheSameBound`, which failed before.

**Cost.** The 16 reads that a witness makes for clients at once can hold 64 MiB, where they held 8.
