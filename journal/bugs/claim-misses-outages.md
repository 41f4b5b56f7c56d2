# Claim misses outages

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A claim lacks the rest of an outage once most witnesses reboot in it. It [can also lack](../../docs/claims.md#what-a-claim-gets-wrong) a conviction, or a late call across shards.

**Cause.** A witness states an outage only in good standing, which after a reboot takes a coordinator. The test shows only the reboots.

**Fix.** Rebooted witnesses count as fit once they could open an epoch, which takes all of them, with their logs replayed. From then on they lack only a coordinator.

**Test.** `TestAnOutageCountsAfterMostWitnessesRebootInIt`. The fix costs nothing.

**Left.** [A conviction that spread slowly](claim-misses-a-conviction.md) and [a late call across shards](claim-misses-later-rounds.md) have fixes of their own.
