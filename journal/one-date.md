# One date for restores, exports and statements

Three readers each settled a doubtful time in their own way. A restore and an export took the end of a batch's range, and a statement every period that the range touched. So [restores](bugs/until-drops-acknowledged-writes.md) and [exports](bugs/past-export-misses-writes.md) lacked acknowledged writes, and [a line was in two statements](bugs/statement-line-in-two-periods.md).

A date is right if it lies between the write's call and its acknowledgement. With right clocks, any witness's time is after the call, and no majority had the batch before the start of its range. So the start is always right, and the end only if no time is missing.

| option | verdict |
|---|---|
| The end, and refuse inside a range | With one witness down, a busy cluster's ranges cover nearly every moment. |
| The start, always | One slow clock gives every batch a range that begins with its time, though the other two agree. Statements would be as far off as that clock. |
| The start up to 500 ms, and else the end | **Chosen**, as `When.Date`. Distance and short pauses stay within 500 ms, and a wrong clock moves a date by less than the second that is promised. |
| The end for a batch with its own certificate, and else the start | Each date is right, but dates then fall at every certificate, and no cut agrees with a statement. |

The start must not depend on where a reader began. It did for the batches that open a stretch, which were moved up to the last certificate before them. They no longer are, and `TestWhereAReaderBeginsMovesNoDate` now compares the dates of all ranges up to 500 ms. Where dates fall because of that, an export refuses as before.

**Left.** A reader that begins at a certificate by a clock that is far off can get a range of over 500 ms, and so date by its end what another dates by its start. In the test's first such case the dates were 4 ms apart. A batch for which no witness gave any time begins at the last certificate that the reader knows. An export refuses a moment in its range, but a book may date it by an earlier certificate. A book of 0.6.0 can have later starts for the first batches of a stretch, so `verify` still compares narrow ranges by their ends.
