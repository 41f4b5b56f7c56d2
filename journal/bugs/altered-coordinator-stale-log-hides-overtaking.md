# After a minute without logged certificates, reads pass a write unrecorded

**Found by** an independent test, with an altered coordinator.

**How it showed.** The leader handed out its certificates but logged none. After 63 s it put reads ahead of writes that were made 505 ms earlier, and the writers had no record.

**Cause.** A record keeps no send time later than a minute after log time, so that a wrong clock cannot mark it for good. Only the leader moves log time. All send times were then cut to a moment before the call, which a worker read as no overtaking.

**Fix.** From rules 6 the bound follows the batch's date. A batch that cuts any time short is stored only if the witnesses' clocks put that bound well in the future, by the check that deadlines already use.

**What failed under rules 5.** A receipt whose latest send time was over 100 ms before the write's own got a record that said "up to" the whole round. That was not enough: the leader can stamp the read on the stale time, log a certificate, and then stamp the write.
It also [broke the older verifiers](old-verify-rejects-a-new-record.md), so it was taken out, and the cheat stays possible until the rules rise.
Witnesses cannot refuse frames on a stale log there: after an outage an honest leader must stamp their offers before it can get any certificate.

**Tests.** `TestAStaleLogHidesNoOvertaking`, `TestWitnessesStoreNoBatchWhoseSendTimesAreCutShortForWantOfADate` and `TestWitnessesCheckTheDateThatBoundsASendTime`.

**Cost.** None for a usual frame. After an outage of a minute, a leader that has yet to hear most witnesses' clocks can lose its epoch, without blame.
