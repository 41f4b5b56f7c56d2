# Two claims could count one conviction

An independent test of [the fix for slow convictions](claim-misses-a-conviction.md) found it on real processes.

**How it showed.** One witness was down. The other two could not reach each other, and both were shown a fork. One of them died, and the third returned 65 s later.
A claim for the first seconds counted the conviction. A claim for the next period, made without the dead witness's statement, counted it again. Both passed `verify`. Without the cut, the second only listed it as undated.

**Cause.** A witness stated a conviction again when it first learned that a majority held it. A majority may have seen it long before, so two majorities sign two dates.

**Fix.** That part of the earlier fix is undone, since a double charge is worse than a missed one.

**Test.** `TestNoMakerMovesAConviction`, which showed the symptom before.

**Cost.** A conviction that spreads slowly is listed as undated, and not counted.
