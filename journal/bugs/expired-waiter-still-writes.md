# A waiting write is committed after its certificate has expired

**Found by** an independent test of permissions. A paused client's `Apply` waited for a record, and was committed when that was freed 8 s after the expiry.

**Cause.** An expiry barred a session only at its next frame.

**Fix.** That of [outage-outlasts-expiry](outage-outlasts-expiry.md), which has the designs that failed. Each batch ends expired sessions' waiting requests before it grants any.

**Test.** `TestASilentWaiterIsGrantedNothingAfterItsExpiry`, `TestAnExpiredSessionIsBarredForGood`.

**Cost.** One look through the sessions at each expiry.
