# After a pause of most witnesses, an honest leader sat on their offers

An independent test of calls saw delay records in two runs of five that paused a majority of the witnesses.

**How it showed.** Two witnesses of three are stopped for some seconds, under 170 writes a second. A second after they resume, all three record a withheld frame and replace the leader. It happened in three runs of six.

**Cause.** About 80 batches were certified at once, each seconds after its cut, so the leader took 5 s for its usual round. It leaves a quarter of that between two batches while one is in flight.
The witnesses held that one for an offer, which thus waited longer than their patience.

**Fix** (`coordinator/term.go`). An offer waits for its batch no longer than an idle leader waits between two.

**A wrong guess.** We first kept some of the unsettled batches for late offers. The leader's state at the moment of the record showed 87 of 1,024 in use, and 215 offers waiting.

**Test.** `TestAPausedMajorityDoesNotMakeTheLeaderSitOnOffers`.

**Cost.** When rounds take over 200 ms, offers can cause up to 20 batches a second.
