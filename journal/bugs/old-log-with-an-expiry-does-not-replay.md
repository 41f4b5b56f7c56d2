# Fixes made after 0.4.0 changed what its data means

This page also covers [old-timings-are-misread](old-timings-are-misread.md), [old-late-replies-leave-the-claim](old-late-replies-leave-the-claim.md) and [mixed-with-040-is-not-refused](mixed-with-040-is-not-refused.md). None was ever released.

**Found by** an independent test of upgrades, with real programs of both versions.

| what it saw | cause | fix |
|---|---|---|
| No witness started and no backup opened, if a dead holder's certificate had once expired. `verify` accused the honest coordinator. | [Expiry without a frame](outage-outlasts-expiry.md) ran under rules 3 too. | It is a feature of rules 4. |
| An audit of 0.4.0's archive counted calls that were never made, and left others unconfirmed. | Laps had taken the flag of pauses in a frame's timing. | Laps have a flag of their own, and pauses are still read. |
| A claim that had 655 late replies under 0.4.0 had none. | [The new claim](../burden-of-proof.md) charges nothing without witnesses' signed turns, which 0.4.0 never wrote. | Log under rules 3 is charged by 0.4.0's rule. |
| The two versions linked, and the shard stopped with a false diagnosis. | Messages had changed, and the protocol's number had not. | It is 4. |

**The common cause.** Those fixes were written for 0.4.0 itself, when its formats could still change. That release was then cut from an earlier commit, and no fixture of it existed.

**Tests.** The fixture `rules3` has all three kinds of data: `TestRules3NodesLoadWhatTheyHad`, `TestReleasedLedgerLogsReplay` and `TestRules3ArchiveProofsExhibitsAndClaimSayWhatTheySaid`.

**What failed.** We first only passed over the old pauses, and meant to tell users to make their claims before the upgrade. But an arbiter with the new program would then contradict a true claim.

**Cost.** 70 lines that only old archives need. A claim on such log still charges the provider with the bank's short stalls, since nothing recorded them.
