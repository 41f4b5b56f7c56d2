# A narrowed key commits outside its prefixes after the wider certificate has expired

**Found by** an independent test of the fix for [late-narrowing-costs-locks](late-narrowing-costs-locks.md), which caused it. An agent held `old/1` and was renewed with only `new/`. It wrote `old/1` 15 s after its only certificate for `old/` had expired.

**Cause.** `RenewalsKeepLocks` spares held locks, and the log then forgets the credential that allowed them. A commit names no record, so no prefix is checked. The lock lasts for as long as the session, where the manual ends the wider rights at their expiry.

**Not fixed,** and no fix has been tried. Refusing every commit outside the current prefixes would fail jobs that 0.4.0 let finish before the old expiry. A limit in the client would bind no altered one. The log needs to keep the old expiry with each spared request, in checkpoints too, and refuse its commit after that, unless its home has decided.

**Test.** `TestALockOutsideNarrowerPrefixesCommitsNothingAfterTheOldExpiry` is expected to fail. `TestALockOutsideNarrowerPrefixesTakesNoOtherWithIt` makes such a commit too, so a fix must move that before the expiry.
