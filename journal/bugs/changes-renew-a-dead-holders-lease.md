# Each change of members starts a dead holder's lease afresh

**Found by** an independent test.

**How it showed.** A dead holder with a lease of 10 s kept its lock for 18.5 s through one change of the retention, and for 34 s through three.

**Cause.** A witness began each set with new timers. All cross together, so no peer had a longer count to share.

**Fix.** A witness that stays keeps its timers, and with them its word on respites. A newcomer takes its peers' counts, as after a restart. Sessions get 2 s to find the new set, once in a silence.
The model of leases across a change already lets a witness give notice a lease after the last renewal, so it needed no change.

**Test.** `TestChangesDoNotStartADeadHoldersLeaseAfresh`.

**Cost.** A live client has what is left of its lease to find the new witnesses, and no longer a whole one.

**Left.** No lock expires within a respite of a set's first batch, since the last set may have promised that. So the lock above passed on after 14 s. If all witnesses are replaced at once, the lease still starts afresh.
