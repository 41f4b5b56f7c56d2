# A clock that is set back during a stall misdated batches

Found by [the generator of weather](until-trusts-jump-beside-distant-witness.md), in 5 of 2,000 logs.

**How it showed.** A witness's clock was set back while the shard stalled, and the others were not all heard on time around it. Later batches were dated early by that much, as exact. So a restore kept writes from after its moment.

**Cause.** That clock seemed to have run on evenly, and the right one to have jumped ahead. Where the jump is as long as the stall, the two stories had the same signed times.

**Fix.** Under rules 2 the last four digits of a witness's time say how its time of day is set against its monotonic clock. No format grows, and a time moves by under 10 µs.
A clock that was on time and has not been stepped cannot have jumped ahead, so its lead is a doubt.
The first batch after the stall looks like one whose later signer was paused. It is held back until a batch that carries its certificate shows which it was (`follow/contest.go`).

**What failed.** Doubting every gap after a step of the lowest signer's clock left 9 of 11 wrong logs in 6,000. It also missed a virtual machine that stands still, since both of its clocks do.

| of 2,000 logs with a wrong date | before | rules 1 | rules 2 |
|---|---|---|---|
| a minority's clocks jump | 5 | 4 | 0 |
| and one is wrong from the start | about 110 | 3 | 0 |
| any witness's may be the wrong one | about 40 | 8 | 0 |
| and machines stand still | not run | about 740 | 29 |

**What that left,** until [every reader took the range](audit-dates-a-second-early.md#the-second-fix-no-judge), which holds both stories. Log of rules 1 has no settings, so its two stories stay the same bytes. One must be misdated, or both refused, and a lone jump ahead is the commoner fault.
A machine that stands still is missed if its witness's next time comes late by as much as its clock has lost, through a pause or a second stall. Up to there it has signed what a right clock would beside a paused witness.

**A second fix.** The early clock used to win unless the next batch showed it behind, so it won when its witness was unheard, held up, or had its clock set. Under rules 2 it must now show that it is on time, or the batch is in doubt.

| of 3,000 logs | before | now |
|---|---|---|
| machines stand still: logs with a wrong date | 39 | 9 |
| every other climate: logs with a wrong date | as now | none under rules 2 unless muddled, 4 under rules 1 |
| right clocks: batches in doubt | 0.021% | 0.023% |

Two ways to go further failed. Having a batch that is in doubt clear no clock left 6, but took the doubts beside a chronically wrong clock over the test's limit.
Waiting for a batch that is not contested has no bound, by my reading: beside a needed witness that always lags, a reader would hold back the whole log.

**Tests.** `TestNoWeatherGivesABatchAWrongDate`, and four stories in `TestACutAtAMomentWhateverTheClocksDo`, of which two failed before. `TestAClockThatCannotBeCheckedAfterAStallDatesNoBatch` failed before the second fix. `TestAClockThatLosesAStallMisdatesNoBatch` is expected to fail.

**Cost.** A witness reads its monotonic clock once more for each batch. A reader waits for one more certificate after a batch whose signers were over half a second apart.
With right clocks, a moment within the pause of a needed witness is refused if every prompt signer is unheard or paused at the very next certificate.

A second reader ran each climate on 3,000 seeds. With the dater's memory falsified on purpose, 16 logs were misdated, the first at seed 371, so the check for signed backing is no proof. CI runs 100 of those seeds.
Those 16 are not this bug. In each, the test has marked as slow the only prompt witnesses with right clocks, and a paused witness's times pass a fast clock's, which looks like a majority.
Without the false mark those witnesses date the batch. No log showed it where the dater kept its own marks.
