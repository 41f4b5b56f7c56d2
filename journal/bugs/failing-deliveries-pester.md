# A client checked a leader's bad deliveries without end

**Found by** a [review](../review.md) of the client, by reading. A test then sent a session 1,000 deliveries with a false header: it checked all, and never hung up.

**Cause.** Only coordinators that do not lead had a budget for deliveries.

**Fix.** The leader has the same budget for deliveries that are refused: 1 MiB, with each counted as at least 16 KiB. Past it the client hangs up and
drops what is still on its way. Redialling renews the budget, so the redial's pause bounds the work, and an honest leader is never shut out for its epoch.

**Test.** `TestALeaderWhoseDeliveriesKeepFailingIsHungUpOnAndTriedAgain`.

**Cost.** None for a delivery that passes. An honest leader whose deliveries have 64 gaps, after broken links, costs its client one redial.

**Left.** Copies of a true delivery are not counted. An honest leader sends those too, and one may be larger than the whole budget.
