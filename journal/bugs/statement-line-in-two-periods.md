# One payment was in two adjoining statements

**Found by** an independent test, with one witness down and another paused for 0.4 s around the cut-off.

**How it showed.** The statements up to the cut-off and from it both had the payment, so their changes added up to twice its amount. The first also disagreed with the export.

**Cause.** A statement took each line whose range overlapped its period, while an export went by the end of the range.

**Fix.** A line is in the period that has [its date](../one-date.md). Where a file or an answer has it as a line outside the period, its maker cuts the range off at the period's end.

**Not chosen.** Changing `Period.Has` is shorter. But both verifiers work out a line's `outside` with it, so statements that 0.6.0 wrote would no longer verify, and old clients would still take the line twice.

**Test.** `TestAMomentHasEveryWriteAcknowledgedBeforeItWhicheverTimesAreMissing` for the rule, and `TestALineWithARangeIsInOneOfTwoAdjoiningStatements` for the book.

**Cost.** None in formats. If a fast clock beside a missing witness dates a line late, the earlier statement no longer shows it. The later one does, with its range.
