# `call-off` exited with 0 once a killed run's mark was forgotten

**Found by** an independent test.

**How it showed.** A dated `run --once` paid and was killed. A retention later, a call-off without the date exited with 0.

**Cause.** A shard searches its traces of forgotten ids only for a call-off. The killed run had saved only its mark, and the mark was read with an `Acquire`, to which a forgotten id is unused.

**Fix.** The mark is [called off too](../calling-off-a-run.md), so its shard searches the traces. A worker behind an agent does that itself if it finds the mark unused and has no date, so it needs neither a new agent nor an honest one. Java's ids always have dates.

**Test.** `TestNobodyIsToldThatAStartedJobNeverRan`, "once its marks are forgotten".

**Cost.** An undated call-off gives `ErrTooOld` if either of two ids may be forgotten, where it was one.
