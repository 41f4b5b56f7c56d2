# An audit took a paused witness for a fast clock

Found by running the generator of clock weather with more seeds. It has not been shown on real processes.

**How it showed.** With seed 572, an audit dated two batches a second early, with no doubt. Their history was right.

**Cause.** While the others agreed, the judge excused a paused witness's late times as its clock's lead. That is capped for a clock that has not been stepped, but this one had just been set right.
It then signed beside a machine that had stood still for a second, and the excuse hid that their times differed.

**Fix.** While a majority agrees, a witness whose times stand still keeps only the excuse that it had before.

**Test.** `TestAPausedWitnessDoesNotPassForAFastClock`.

**Cost.** Such batches are now in doubt.

**What failed.** Taking the whole excuse away left 1.37% of the batches in doubt beside a clock that is always wrong, where the test allows 1%.
