# A leader that stamps every write late keeps the lead (partly open)

Found by putting back [tests that had been eased](../eased-tests.md).

**How it shows.** A leader holds each write for 45 ms. It stalls every reply and gets delay records, but is not replaced.

**Cause.** Witnesses give up only on a write that has waited a second.

**Fixed:** a witness now gives up on a leader that held a write and logged a countersignature which followed its offer. No slow link explains that, and it takes f+1 witnesses.
All seven such cheats lose the lead, in the simulator and on real processes. No honest leader met the rule in the 17 fault scenarios, on 32 cores with a load of 220.
`TestHeldBatchesShowInTheWitnessesStatus` now has one coordinator, since its cheat would be replaced before the status could show it.

**Open:** a cheat that keeps the countersignatures as long as the writes. It sends just what an honest leader on slow links does, so any rule replaces both or neither.

**What failed.** With a complaint for each `held-write` record, all seven such cheats lost the lead within a second. So did an honest leader whose links from the writer and the witnesses take 120 ms,
which `TestSlowLinksThatLetReadsOvertakeCostAnHonestLeaderNoEpoch` now guards.

Keeping the honest one from overtaking, so that any record could depose, [failed too](rare-overtaking-unrecorded.md).

We also tried that complaint with a leader that [waits for the witnesses' time](far-leader-gets-delay-record.md). The cheat was replaced, and an honest leader on steady slow links kept the lead in 6 runs of 6.
But one whose links stalled for 120 ms of every 250 had lost it in 3 runs of 6, 2 s after its first record.

**Tests.** `TestEveryCheatLeavesTheStrongestEvidence` and `drill lies` demand another leader. `TestALeaderThatHoldsWritesAndFeignsDistanceIsReplaced` is expected to fail.
