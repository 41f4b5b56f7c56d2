# An outage carries a write past its certificate's expiry

**Found by** an independent test of permissions. An `Apply` was sent to paused coordinators 11 s before the expiry, and committed 10 s after it.

**Cause.** The log's time stood still in the outage, and the frame's own date was honest but old.

**Fix.** That of [outage-outlasts-expiry](outage-outlasts-expiry.md), which has the designs that failed. The first batches after an outage carry a date, which the witnesses check.

**Test.** `TestAKeyThatExpiresDuringAnOutageIsRefusedAfterIt`.

**Cost.** Nothing beyond that fix.
