# A claim left out a conviction that spread slowly (partly open)

Found by an independent review of what the journal and the manual admitted. The fix for [claim-misses-outages](claim-misses-outages.md) left it.

**How it showed.** Three witnesses saw a proof 70 s apart. All stated it, and the claim said nothing of it. The same held if they saw it only after a change of members.

**Cause.** One rule decided both whether a conviction is true and when it happened. It demands a majority of the epoch's own set within a minute, so that a maker cannot move an old conviction into its period.

**Fixed.** A conviction that a majority has stated in any other way is listed as undated, by both verifiers. No format changed, so released claims gain that list too.

**Why those are not counted.** Their statements are just what refilled or new witnesses sign about a conviction of years ago.

**What failed.** Witnesses stated slow evidence once more when a majority first held it. [Two claims could then count it](claim-counts-a-conviction-twice.md), so that was undone.

**Fixed from rules 6.** The witnesses [agree on one date](refills-move-a-conviction.md), so a conviction that spreads slowly is counted, and only once.

So is one that comes to light after a change of the cluster file, if most of its epoch's witnesses are still there. Both verifiers match them by key. Any two majorities of those keys share one, which states one date only.

**Left.** It is still undated if most of them have been replaced. From statements alone, a verifier cannot tell it from a conviction that they had dated before they left.
The removed witnesses would have to hand over their dates with their evidence, and the new ones to sign that they have had those of a majority. That is a new field in statements, and was not built.

**Tests.** `TestAConvictionThatSpreadsSlowlyIsCounted`, `TestAConvictionThatComesToLightAfterAChangeIsCounted`, `TestAChangeAndRefillsMoveNoConviction` and `TestAConvictionWhoseOnlyHolderRestartsIsCounted`. `TestAConvictionThatOnlyLaterWitnessesSeeIsListed` is expected to fail. The list of undated ones also has vectors in `claims.json`.

**Cost.** None.
