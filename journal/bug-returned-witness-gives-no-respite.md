# A witness that was away gives no respite for the rest of an outage (open)

**Found by** an independent test of leases. The promise that came with [respites](bug-no-standby-loses-locks.md) said more than they do. Before them, any such outage cost the lock.

**How it shows.** While the coordinators are down, one witness of three is away for 7 s and returns. Then another stops. Two good witnesses answer the holder throughout, yet it loses its lock.

**Cause.** Once the lease and a witness's last respite have both ended, that witness may have signed a notice, which a leader can keep. So the holder ignores its respites until a renewal is certified.

**Tried.** Counting them all the same kept the lock. But in `TestARespiteAfterANoticeCountsForNothing` the holder was still at work when the expiry came, so it was reverted.

**Not tried.** A respite could say that its witness has signed no notice of the session, which the marker would have to record before each notice leaves.
That would cover pauses and restarts. It would not cover a reboot, after which a witness cannot know what it signed.

**Test.** `TestAWitnessThatHasBeenAwayGivesRespitesAgain` is expected to fail for an absence of 7 s, and must pass for half a second.
