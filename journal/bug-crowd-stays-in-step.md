# After a failover, a crowd on tight links stays in step (open)

Found by a review of `TestAFailoverUnderACrowdCostsNothing`, which had come to ask only half the pace of links that are three quarters full.

**How it shows.** 200 clients each pause for 400 ms between jobs, and finish 980 in 2 s. After a failover they finish 610, for as long as we watched. No call fails and no lock is lost.

**Cause.** The failover answers them all at once. From then on one batch takes the whole crowd, and each client waits until all of it has crossed the link. They are thus answered together again, and the link idles while they pause.

**Tried.** Batches of 4 KiB in place of 256 KiB bring back 890 to 970 jobs. But at one batch in 900 µs that limits every shard to under 5 MB a second, so we took it back.

**Left to try.** Sizing a batch by the time that it needs on the link.

**Test.** That test's tight case, whose pace is expected to fail.
