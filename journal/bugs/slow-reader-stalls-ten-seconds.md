# Slow reader stalls ten seconds (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A leader that reads slowly can stall every reply for up to 10 s behind a large write, if no standby is faster.

**Cause.** A thin link and a slow reader both leave the write in the witnesses' sockets, so both get the extra time. The test's small write waits 7.4 s.

**Why it is left.** The stall is what P8 demands: no later request is answered before the large write is in the log. In the test every coordinator reads 150 KB a second, so none can have the MiB in under 7 s. Holding only the requests for that write's records would end the stall, and weaken P8.

**What failed.** Less extra time for the leader only makes the stall longer, since its successor is as slow. In the test's case:

| extra time | the small write waits | failovers | delay records |
|---|---|---|---|
| 8 s, as today | 7.4 s | 0 | 0 |
| 2 s | 7.7 s | 1 | 5 |
| none | 9.3 s | 6 | 40 |

An honest leader on a thin link would get those records too.

**Test.** `TestALeaderAndAStandbyThatReadSlowlyStallNoSmallWrite`, which is expected to fail.
