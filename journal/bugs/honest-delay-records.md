# Lost offers earned an honest leader delay records

Found by putting back [tests that had been eased](../eased-tests.md).

**How it showed.** A link lost offers for 10 ms at a time, and the leader got `held-write`. Or a client reached one witness only, which could not reach the leader, and that got `withheld-frame`.

**Cause.** A witness takes a logged countersignature as proof that the leader had every offer before it, and the leader could not know of a loss. In the second case, only that one link ever carried the frame.

**Fix.** A countersignature comes with the number of offers sent. A leader that lacks one logs no certificate for 50 ms, by when it has come again, but always one in 250 ms. A cheat could do that before.
A witness that sees a majority certify a batch without its late offer sends that through its peers, so the frame is stamped.

**Tests.** `TestBadDaysCostAnHonestLeaderNothing/lost_offers` and `TestAnHonestCoordinatorIsNotAccused`, each with 12 seeds.

**Cost.** Eight bytes for each countersignature. A leader behind links so slow that reads really keep overtaking writes still gets records, [as it must](late-writes-keep-the-lead.md).
