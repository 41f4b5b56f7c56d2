# A change said for ever that its revoked newcomer was copying the records

**Found by** an independent test of the operator's tools.

**How it showed.** The key of a pending witness or coordinator was revoked. `members` then said that the node was copying the records, and the change never ended.

**Cause.** Witnesses lend a revoked key nothing, which is right, and the change must wait. But their report did not give that reason.

**Fix.** It does, so `members` and `members submit` name the key, and say to withdraw or correct the change.

**Test.** `TestAChangeSaysThatItsNewcomerIsRevoked`, which also corrects the change.

**Cost.** None.
