# A claim left out a conviction that spread slowly (partly open)

Found by an independent review of what the journal and the manual admitted. The fix for [claim-misses-outages](claim-misses-outages.md) left it.

**How it showed.** Three witnesses saw a proof 70 s apart. All stated it, and the claim said nothing of it. The same held if they saw it only after a change of members.

**Cause.** One rule decided both whether a conviction is true and when it happened. It demands a majority of the epoch's own set within a minute, so that a maker cannot move an old conviction into its period.

**Fixed.** A conviction that a majority has stated in any other way is listed as undated, by both verifiers. No format changed, so released claims gain that list too.

**Why those are not counted.** Their statements are just what refilled or new witnesses sign about a conviction of years ago.

**What failed.** Witnesses stated slow evidence once more when a majority first held it. [Two claims could then count it](claim-counts-a-conviction-twice.md), so that was undone.

**Fixed from rules 6.** The witnesses [agree on one date](refills-move-a-conviction.md), so a conviction that spreads slowly is counted, and only once.

**Left.** One that comes to light after a change of the cluster file is still undated. A new set cannot tell it from one that the old set has dated, unless it has most of the old set's diaries. A change hands over no diaries, and both verifiers would need to know which sets had them.

**Tests.** `TestAConvictionThatSpreadsSlowlyIsCounted` and `TestAConvictionWhoseOnlyHolderRestartsIsCounted`. `TestAConvictionThatOnlyLaterWitnessesSeeIsListed` is expected to fail. The list of undated ones also has vectors in `claims.json`.

**Cost.** None.
