# A claim left out a carried call's later rounds

**Found by** an independent review of what the manual admitted.

**How it showed.** A call across shards queued in the first, and the second shard's leader then answered about 300 ms late. That was claimed for a direct call, and listed apart for a carried one.

**Cause.** A worker's own sum of its rounds includes its gateway's time, so only the gateway's timing may be charged. Each round is timed in its own shard's log, and nothing said which call it was part of.

**Fix.** The worker repeats the call's report for each other round, in that round's session, with a reference to the leading request. The claim adds up what the gateways' timings charge for them.
Of rounds that overlap it takes the longest, so no time counts twice. Matching rounds to calls by their times would have needed no report, but could charge two calls for one.

**Tests.** `TestALateLaterRoundAcrossShardsIsClaimed` and `TestAnotherRoundOfACarriedCallIsChargedToWhoeverDelayedIt`.

**Cost.** About 10 bytes for each such round. Log of 0.4.0 has no such reports, and is charged as before.
