# A trial gave the lead to a worse standby, which kept it or was blamed (partly open)

**Found by** an independent test of [trying a standby](../slow-leader.md), which caused it. No release had it.

**How it showed.** The standby's uplink had 4 Mbit/s, which is ample for following. The leader's host was slow for 3 s. The lead moved, and a read's median went from 5 ms to seconds. Or the honest standby got delay records.

**Cause.** Witnesses judged a standby by its host and its idle round trip, and never looked at the result.

**Fix.** During the rest after a trial, witnesses give the lead back if for 1.5 s the new leader's round trips take four times what the old leader's link and host together would cost. That happens once.
The model has the rule too, though it was written just after the code.

**Test.** `TestATrialThatMakesRoundsWorseIsUndone`. The find's script stops the leader with signals, which [no longer begins a trial](own-load-makes-equal-hosts-take-turns.md), so its pass shows nothing.
With busy loops in their place and 30 clients, the standby got records in two runs of two before the fix, and in none of three after it. The lead went back each time.

**What is left.** With 300 clients the thin link fills within the 1.5 s. In one of the two runs that had a trial, the standby got delay records, and in both reads still took a second 4 s later. `TestATrialBlamesNoStandbyOnAThinLink` shows the records.
By reading, a trial is not undone if it took a second epoch to begin, or if the load comes only after the rest.
Any failover to that standby would do the same, as [with other thin links](thin-link-still-storms-epochs.md).

**Why the trial stays.** Without it, a leader on a crowded host slows every call several times over for good, and that was the largest cost measured on separate machines. What is left needs a standby that is unfit to lead.
