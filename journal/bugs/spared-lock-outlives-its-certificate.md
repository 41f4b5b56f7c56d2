# A narrowed key commits outside its prefixes after the wider certificate has expired

**Found by** an independent test of the fix for [late-narrowing-costs-locks](late-narrowing-costs-locks.md), which caused it. An agent held `old/1` and was renewed with only `new/`. It wrote `old/1` 15 s after its only certificate for `old/` had expired.

**Cause.** `RenewalsKeepLocks` spares held locks, and the log then forgets the credential that allowed them. A commit names no record, so no prefix is checked. The lock lasts for as long as the session, where the manual ends the wider rights at their expiry.

**Fix.** No lock is spared. Under rules 4 (`NarrowerRightsBind`) the log takes a narrower credential at once, and turns away the requests that wait outside it. It answers "forfeited" for each such lock, and refuses its commit. The client tells the holder, and releases the lock when the lease that it had promised is over. It refuses nothing by itself, so [a probe](narrowing-fakes-the-probe.md) still gets only the log's answers.

Two rules bind an altered client. A session that still has such a lock after a lease and 10 s is barred; checkpoints keep that time. And a pin's home, which knows no names, is asked as for an orphan, so it can no longer decide to write there. The pin stays locked meanwhile.

**Not built.** Keeping the old expiry with each lock would let a replaced certificate commit. Ending the lock in the log at once, or making the pin a real orphan, would give a record two holders.

**Test.** `TestALockOutsideNarrowerPrefixesCommitsNothingAfterTheOldExpiry`, `TestALockOutsideANarrowerCredentialCommitsNothingAndDoesNotLast`, `TestAPinOutsideANarrowerCredentialIsBarredAtItsHome`. `TestALockOutsideNarrowerPrefixesTakesNoOtherWithIt` again demands that the holder is told, and that the next one waits out its lease. `TestNarrowerPrefixesSpareALockOutsideThem` demanded the commit that is now refused, and is deleted.

**Cost.** A job that holds such a lock at the renewal gets `ErrLost`, where 0.4.0 let it finish. There is one new answer. The question to the home is sent once; if it is lost, the bar still ends the pin.
