# A leader that stamps every write late keeps the lead

Found by putting back [tests that had been eased](../eased-tests.md).

**How it shows.** A leader holds each write for 45 ms. It stalls every reply and gets delay records, but is not replaced.

**Cause.** Witnesses give up only on a write that has waited a second.

**First fix:** a witness now gives up on a leader that held a write and logged a countersignature which followed its offer. No slow link explains that, and it takes f+1 witnesses.
All seven such cheats lose the lead, in the simulator and on real processes. No honest leader met the rule in the 17 fault scenarios, on 32 cores with a load of 220.
`TestHeldBatchesShowInTheWitnessesStatus` now has one coordinator, since its cheat would be replaced before the status could show it.

**That left** a cheat that keeps the countersignatures as long as the writes. It sends just what an honest leader on slow links does, so any rule that looks only at the leader replaces both or neither.

**Second fix:** the witnesses [look at the standby too](../slow-leader.md). Once the leader has a `held-write` record, they try a standby whose longest recent round trip is under half of the read's lead. That blames nobody.
On links that are slow or stall for both coordinators, the standby's trips are as long as the lead, and the honest leader stays. It needs rules 6.

**Cost.** An honest leader whose own links are so bad that it earns that record now gives way to a much nearer standby. It sends what the cheat does, and its workers are better off.

**What remains.** A cheat stays if no standby is nearer, or if it overtakes too seldom for a witness's record. Holding every write for 20 ms earned none in 3 s in the test's load, so only the workers' own records show that.

**What failed.** With a complaint for each `held-write` record, all seven such cheats lost the lead within a second. So did an honest leader whose links from the writer and the witnesses take 120 ms,
which `TestSlowLinksThatLetReadsOvertakeCostAnHonestLeaderNoEpoch` now guards.

Keeping the honest one from overtaking, so that any record could depose, [failed too](rare-overtaking-unrecorded.md).

We also tried that complaint with a leader that [waits for the witnesses' time](far-leader-gets-delay-record.md). The cheat was replaced, and an honest leader on steady slow links kept the lead in 6 runs of 6.
But one whose links stalled for 120 ms of every 250 had lost it in 3 runs of 6, 2 s after its first record.

**Tests.** `TestEveryCheatLeavesTheStrongestEvidence` and `drill lies` demand another leader. So does `TestALeaderThatHoldsWritesAndFeignsDistanceIsReplaced`, for delays of 45, 120 and 300 ms. `TestLinksThatStallCostAnHonestLeaderNoEpoch` guards the honest case that the last attempt lost.
