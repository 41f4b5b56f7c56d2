# A witness that was away when an outage began gives no respite in it (open)

**Found by** an independent test of leases. The promise that came with [respites](no-standby-loses-locks.md) said more than they do. Before them, any such outage cost the lock.

**How it shows.** While the coordinators are down, one witness of three is away for 7 s and returns. Then another stops. Two good witnesses answer the holder throughout, yet it loses its lock.

**Cause.** Once the lease and a witness's last respite have both ended, that witness may have signed a notice, which a leader can keep. So the holder ignores its respites until a renewal is certified.

**Tried.** Counting them all the same kept the lock. But in `TestARespiteAfterANoticeCountsForNothing` the holder was still at work when the expiry came, so it was reverted.

**Fixed in part.** Each respite has the sum of its witness's run and its count of notices, which enters the marker before a notice leaves. The holder counts a late respite if that sum is as in one that counted, since no notice can lie between the two.
So a witness that has answered once may be paused, cut off or restarted for any time. Only a good run signs notices now: any other has no marker, and an earlier run could resume and deny them.
`models/respites` checks these rules, and fails without each. `TestANoticeOutlivesItsWitness` fails if a restart forgets the count.

**Left.** A witness that was away before the first plea has given no respite to compare with. Nor does the count help once it has given notice of any session, or rebooted.
The batch of its last notice could stand in for a first respite, but a frame can be in different batches on two branches of the log, so that was not built.

**Test.** `TestAWitnessThatHasBeenAwayGivesRespitesAgain` is expected to fail for an absence from the outage's start, and must pass for those that begin later.
