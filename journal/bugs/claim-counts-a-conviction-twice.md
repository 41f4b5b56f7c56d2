# Two claims can count one conviction

**It is open.** An independent test of [the fix for slow convictions](claim-misses-a-conviction.md) found it on real processes.

**How it showed.** One witness was down. The other two could not reach each other, and both were shown a fork. One of them died, and the third returned 65 s later.
A claim for the first seconds counted the conviction. A claim for the next period, made without the dead witness's statement, counted it again. Both passed `verify`. Without the cut, the second only listed it as undated.

**Cause.** A witness states a conviction again when it first learns that a majority holds it. A majority may have seen it long before, so two majorities sign two dates.

**Test.** `TestNoMakerMovesAConviction` is expected to fail.

**Not tried.** Stating nothing again should end it. A conviction that spread slowly would then be listed as undated, and not counted.
