# A far leader gets delay records (open)

It is what remained of [honest-delay-records](honest-delay-records.md).

**How it shows.** A writer of busy records is 200 ms from the leader, the witnesses are 120 ms from it, and other clients are near. Within 20 s a witness signs `held-write`. The leader is not convicted, and keeps the lead.

**Cause.** Both copies of each write come late, so the near clients' requests really do overtake it, often enough to count as a habit. A [cheat that feigns those links](late-writes-keep-the-lead.md) sends the same messages.

**What failed.** A [fence before every request](rare-overtaking-unrecorded.md) doubled a read's time. Dropping the count of a habit would end this bug, but no record would then name that cheat.

**Waiting for the witnesses' time** cured only a steady delay. The leader's reading of their clocks is behind by just an offer's trip. So we had it keep back each request that was dated later, by up to 500 ms,
unless a witness had offered it (in `coordinator/postpone.go`). An offer must wake a frame that is kept back at once: while it could wait 10 ms more, every run still had a record. In the simulator:

| | today | with the wait |
|---|---|---|
| runs with a record, in the test's case | 6 of 6 | 0 of 6 |
| the same, if the witnesses' links stall for 120 ms of every 250 | 6 of 6 | 6 of 6 |
| a lone read, with no delay from the witnesses to the leader | 2.8 ms | 2.8 ms |
| with 30 ms | 34 ms | 64 ms |
| with 120 ms | 123 ms | 246 ms |

A reading runs on by the leader's own clock, so it does not show a stall. Witnesses also took long links for full ones, which failed `TestLongLinksWithRoomCarryNoNames`, and one test of a stalled gateway no longer met its stall. We did not keep it.

**Counting only what the leader could know.** We had witnesses ignore each request that is dated over the tolerance after the latest countersignature in the log, since a far leader has no later word from them.
Both this bug's test and that of [fast dates](fast-dates-blame-honest-leader.md) then had no record. Neither had the cheats of `TestLateCountersignaturesHideNoLateWrites` and `TestALeaderThatHoldsWritesAndFeignsDistanceIsReplaced`, which hold writes and keep countersignatures as long.
Witnesses get the same messages from both, so a rule for records cannot spare one and name the other. We did not keep it.

**Not tried.** The leader could wait only once it has seen an offered write overtaken. That would spare most shards the cost, but not cure stalls, and any worker could bring it on by backdating a write.

**Test.** `TestAFarLeaderGetsNoRecordForASlowClientsWrites`, which is expected to fail.
