# After a renewal with other prefixes, a holder works under neither certificate

**Found by** an independent test of permissions. While an agent held `old/1`, `old/2` was denied and a call for `new/1` was sent again in every round.

**Cause.** The client refused by the new certificate, and the log by the old.

**Fix.** That of [late-narrowing-costs-locks](late-narrowing-costs-locks.md). Both now go by the new one.

**Test.** `TestOtherPrefixesWorkWhileAnOldLockIsHeld`.

**Cost.** See that page.
