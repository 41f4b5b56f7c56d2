# One fast clock moved a conviction into a later period

**Found by** an independent test of [the agreed date](refills-move-a-conviction.md), which caused it. No release had it.

**How it showed.** One witness of three had a clock that was 40 days fast, and another was restarting. All three signed the fast clock's date, so the true period's claim had no conviction.

**Cause.** The date was the time by which a quorum had seen the evidence. With a bare quorum that is the latest of their own clocks.

**Fix.** A date is no later than the time of day by most clocks, which witnesses already keep for expiring keys. While the clocks that they hear differ by over the minute in which sightings count as together, they wait for another.

**Test.** `TestOneWrongClockMovesNoConviction`, with a fast and a slow clock.

**Cost.** With a wrong clock and only a bare quorum, a conviction may stay undated until another witness returns.

**Not chosen.** To send ages and not times needs an age that survives a restart, and a fast witness would still turn it into its own time.
