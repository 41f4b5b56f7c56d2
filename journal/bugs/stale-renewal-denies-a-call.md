# A renewal that had waited replaced a later one

**Found by** an independent check of recorded calls, in which a confined key was narrowed and widened during faults.

**How it showed.** A client opened while a shard was down, and its certificate was then widened. When the shard returned, writes under the new prefix got `ErrDenied`, though they were made seconds after the renewal. Nothing was lost.

**Cause.** A `Renew` took its certificate when it was queued, and a session's first frame takes the latest. So a `Renew` that had waited gave a new session an older certificate than the client believed it to have. A refusal in that frame was then taken as final.

That trigger went when clients stopped showing their certificates to every shard. The cause stayed: a session that expires in an outage passes its waiting `Renew` to the next. The simulator showed that with two renewals in one outage. Seven tries with real processes did not.

**Fix.** A `Renew` takes the latest certificate when it is framed.

**Test.** `TestTheLastOfTwoRenewalsInAnOutageCounts`.

**Cost.** None.
