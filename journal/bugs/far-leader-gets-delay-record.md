# A far leader gets delay records (open)

It is what remained of [honest-delay-records](honest-delay-records.md).

**How it shows.** A writer of busy records is 200 ms from the leader, the witnesses are 120 ms from it, and other clients are near. Within 20 s a witness signs `held-write`. The leader is not convicted, and keeps the lead.

**Cause.** Both copies of each write come late, so the near clients' requests really do overtake it, often enough to count as a habit. A [cheat that feigns those links](late-writes-keep-the-lead.md) sends the same messages.

**What failed.** A [fence before every request](rare-overtaking-unrecorded.md) doubled a read's time. Dropping the count of a habit would end this bug, but no record would then name that cheat.

**Not tried.** A leader can see in its own log that an offered write was overtaken. From then on it could keep each request back until its date is as old as an offer's trip, as `coordinator/postpone.go` keeps other frames back.
Only a shard with such links would pay. That might also end [fast-dates-blame-honest-leader](fast-dates-blame-honest-leader.md), and let a habit cost the lead. Tests that play the cheat by delaying an honest leader's links would need a real cheat.

**Test.** `TestAFarLeaderGetsNoRecordForASlowClientsWrites`, which is expected to fail.
