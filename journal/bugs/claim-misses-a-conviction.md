# A claim left out a conviction that spread slowly

Found by an independent review of what the journal and the manual admitted. The fix for [claim-misses-outages](claim-misses-outages.md) left it.

**How it showed.** Three witnesses saw a proof 70 s apart. All stated it, and the claim said nothing of it. The same held if they saw it only after a change of members.

**Cause.** One rule decided both whether a conviction is true and when it happened. It demands a majority of the epoch's own set within a minute, so that a maker cannot move an old conviction into its period.

**Fix.** A witness that has had new evidence for over 30 s states it once more when a majority that is up first holds it. So that majority sees it together, and the rule counts it.
A conviction that a majority has stated in any other way is listed as undated, by both verifiers. No format changed, so released claims gain that list too.

**Why those are not counted.** Their statements are just what refilled or new witnesses sign about a conviction of years ago.
For the same reason a witness does not state again what it loads from its disk: a restart of all would give every old conviction a second date.

**Tests.** `TestAConvictionThatSpreadsSlowlyIsStated`, `TestAConvictionWhoseOnlyHolderRestartsIsListed` and `TestAConvictionThatOnlyLaterWitnessesSeeIsListed` in the simulator, and the vectors in `claims.json`.

**Cost.** One more entry in a statement, for a conviction that waited.
