# The dashboard calls an eviction a release

**Found by** an independent test of the dashboard in a browser. An evicted holder was shown as "released", and an evicted waiter as "expired".

**Cause and fix.** The log has no step of its own for an eviction. `history` already worked out why a ticket had ended, and the timeline ignored that. It now says "evicted" or "revoked".

**Test.** `TestBrowserNamesWhoIsEvictedAndSaysSoAfterwards`.

**Cost.** None.
