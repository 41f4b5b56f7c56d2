# `restore --until` dropped writes that were acknowledged before its time

**Found by** an independent test, in which the archive lagged, two witnesses made pauses of 50 ms, and the third died before the archive had asked for its times.

**How it showed.** The restore exited 0, and lacked writes that were acknowledged up to tens of milliseconds before its time. All clocks were right.

**Cause.** With one time missing, a batch has a range from the earlier to the later of the other two. The cut went by the end. But the missing witness and the earlier one may have certified the batch at the start.

**Fix.** [One rule](../one-date.md) dates a batch by the start of its range. A cut now also asks of each write beside it whether the times prove its side: a dropped one must have had no majority before the moment, and a kept one must have reached a witness. If not, it refuses and lists the cuts.
A batch with only a notice of a silent session now counts as one that may write, since it can give a waiting `Apply` its turn.

**Wrong guess.** I first let a restore keep whatever its date put before the moment. `TestACutLeavesOutABatchAtTheTimeThatAnyHistoryGives` showed the harm: a history that has asked other witnesses prints a later time for a bad write, and a restore to that time would keep it. The archive cannot tell that from a write which was acknowledged by then. So a restore refuses there.

**Test.** `TestAMomentHasEveryWriteAcknowledgedBeforeItWhicheverTimesAreMissing` holds cuts to the true times of calls and acknowledgements, with three, two, one or no witnesses' times.
Two older tests demanded an answer where a time is missing and the moment lies in the range. They now take a refusal in just that case.

**Cost.** If a witness's times are missing and the cluster was busy, `--until` mostly lists cuts to choose from.
