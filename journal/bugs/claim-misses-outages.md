# Claim misses outages (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A claim lacks the rest of an outage once most witnesses reboot in it. It [can also lack](../../docs/claims.md#what-a-claim-gets-wrong) a conviction, or a late call across shards.

**Cause.** A witness states an outage only in good standing, which after a reboot takes a coordinator. The test shows only the reboots.

**Test.** `TestAnOutageCountsAfterMostWitnessesRebootInIt`, which is expected to fail. No fix has been tried since the review.
