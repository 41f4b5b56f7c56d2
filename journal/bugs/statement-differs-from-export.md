# A statement and an export could disagree by a write

**Found by** reading the fix for [an honest book that did not verify](honest-book-does-not-verify.md), which allowed a book's time to be 100 ms from the log's. Neither cause was seen on a real cluster.

**How it showed.** A test's log has witnesses whose clocks are 7 and 31 ms apart, and now and then lacks one's times. For most moments in a span of 20 ms, an export had one write more than a statement that ended then.

**Two causes.**

1. *A date depended on where the reader began.* A batch without its own certificate was moved up to the last certified one before it. A keeper, which begins at each file, and an export, which begins at a state, knew different ones.
2. *Dates can fall.* If one witness's times are missing for a stretch, its batches are dated by the end of a range, which can be after the exact time of the next. An export keeps all up to the last batch that is before the moment. A statement judges each line alone.

**Fix.** The end of a batch's range now follows from its own stretch. What a reader knows of earlier batches only narrows the start. So `verify` again demands the very same time of a book, or a range that holds it.
An export that would need a batch which a statement dates from the moment on now refuses, and lists the cuts on each side. It already did so where exact times fell. A restore takes such a cut as before.

| option | why not |
|---|---|
| Carry the bound from file to file | A reader that begins at a state has none. |
| Begin one stretch early | That log may have been dropped, and the archive's first state has none before it. |
| Make dates rise, by the batches after | The book would have to wait for later log, and could not say for how long. |

**Left.** If a majority's times are missing for a batch, one witness's time is believed unless it is 200 ms before what the reader knows of the log. Two readers could judge a slow clock differently there. In 6,000 made-up logs with wrong clocks and missing witnesses, none did.
A statement that reads the witnesses' log may get other witnesses' times than the archive later saves.

**Tests.** `TestWhereAReaderBeginsMovesNoDate` fails with the first cause, and `TestAStatementEndsWithWhatAnExportHas` with either.
