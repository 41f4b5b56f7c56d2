# A witness that was away when an outage began gives no respite in it (open)

**Found by** an independent test of leases. The promise that came with [respites](no-standby-loses-locks.md) said more than they do. Before them, any such outage cost the lock.

**How it shows.** While the coordinators are down, one witness of three is away for 7 s and returns. Then another stops. Two good witnesses answer the holder throughout, yet it loses its lock.

**Cause.** Once the lease and a witness's last respite have both ended, that witness may have signed a notice, which a leader can keep. So the holder ignores its respites until a renewal is certified.

**Tried.** Counting them all the same kept the lock. But in `TestARespiteAfterANoticeCountsForNothing` the holder was still at work when the expiry came, so it was reverted.

**Fixed in part.** Each respite has the sum of its witness's run and its count of notices, which enters the marker before a notice leaves. The holder counts a late respite if that sum is as in one that counted, since no notice can lie between the two.
So a witness that has answered once may be paused, cut off or restarted for any time. Only a good run signs notices now: any other has no marker, and an earlier run could resume and deny them.
`models/respites` checks these rules, and fails without each. `TestANoticeOutlivesItsWitness` fails if a restart forgets the count.

**Fixed further.** The count is no help without an earlier respite, or after a notice of any session. So a respite also says for how long its witness has signed no notice.
The holder counts it if that reaches back into the lease, or into that witness's last respite. The marker keeps the time across a restart, by whichever of the machine's two clocks has gained less.
The model has four more safeguards for this, and fails without each. A respite is 8 bytes longer, and a marker 16.

**Left.** The holder takes off 2% for drift. So an absence fails if it lasts 50 times as long as the lease and the time before it without a notice: with a lease of 10 s and no expiry for a minute, about an hour.
A witness that gives notice of another session while it does not hear the holder still does not count. That takes a shard that works, though the holder gets no renewal.

Ending both needs a record by session that no clock enters. The marker has no room for one, and it would have to rule out the notices of earlier runs too.
The batch of the last notice cannot stand in, since a frame can be in different batches on two branches of the log.

**Tests.** `TestAWitnessThatHasBeenAwayGivesRespitesAgain` failed before for an absence from the outage's start. `TestAWitnessThatMissedALongOutageGivesRespitesAgain` is expected to fail.
