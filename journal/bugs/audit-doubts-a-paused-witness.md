# One pause left an audit in doubt until a witness returned

Found by `TestNoWeatherGivesABatchAWrongDate`, when an eased count of doubt was put back.

**How it showed.** Beside a clock that is always wrong, 1.19% of the batches were in doubt, where the test allows 1%. No date was wrong.

**Cause.** It was first blamed on the batches that wait for a paused witness. But those were 165 of 709, and most of the rest lay in a few long runs.
In three of the four that were traced, one witness was down, a second had a clock that was known to be fast, and the third was paused for longer than that lead.
The batch that waited got a range which began at the fast clock's time. The judge measured the lead from there, found none, and forgot it. With two clocks it could never learn it again.

**Fix.** A batch that is dated only by a range takes no lead from a clock that has not been stepped.

**Tests.** That one, and `TestAPauseBesideAFastClockLeavesNoLastingDoubt`. The doubt fell to 0.47%.
In 2,000 seeds of each of six climates, doubt fell in every climate, and no further seed got a wrong date.

**Cost.** None. The batch that waited keeps its range, since a machine that stood still gives the same times. Log of rules 1 does not show steps, and is judged as before.
