# An audit could date a batch seconds early (partly open)

**Found by** running the generator of clock weather with more seeds. It has not been shown on real processes.

**How it showed.** One of 4,000 logs with machines that stand still had a batch dated a second early, with no doubt. More seeds gave errors of up to 7 s. The history kept the right range in those that were traced.

**Cause.** The judge went by a slow clock, and excused the right ones as fast, in three ways:

- The slow clock's witness was paused for about as long as it was slow. It so agreed with the others for one batch, which ended the doubt.
- After a stall, a right clock still had the excuse that an earlier pause had left.
- A fast clock was set right during a doubt. Its new lead was measured from the start of the range, which was the slow clock's time.

**Fix.** A doubt outlasts the last sign of differing clocks by ten certified batches. No excuse counts for the batch after a stall. During a doubt, a clock that has been set has its lead measured from the end of the range.

That fix made one log 3 s late, which had been right: a paused witness's time was passing two fast clocks of five, and the three seemed a majority that runs in step. A time that stands still no longer counts for that.

**Tests.** `TestAPauseRedeemsNoSlowClock`, `TestAClockThatIsSetRightKeepsNoExcuseBesideASlowOne` and `TestAPausedWitnessMakesNoMajorityWithFastClocks`.

**Cost.** In 2,000 fresh logs of plain weather, 0.89% of the batches are in doubt, where 0.63% were.

**What failed.** Giving all ten batches a range left a lasting doubt after a pause. Keeping the history's range after every leap of its end put up to 1.8% in doubt, where the test allows 1%.

**What is left.** The judge is a set of rules of thumb. Of 14,000 fresh logs in seven climates, these still had a wrong date:

| weather | error | before the fix |
|---|---|---|
| Rules 1, whose times do not show that a clock was set (two logs) | 1 s and 8 s early | the same |
| A machine stands still through a stall, and another witness goes missing | 6 s early | the same |
| A clock is a second fast beside a paused witness (one seed, in two climates) | 1 s late | the same in the one that was compared |

An independent count on 10,500 other logs found wrong dates in 11 before the fix, and in 6 after it, all of them among the 11.
Two are under rules 1. Four are one seed, 20928, in which a witness is paused for as long as another's clock is fast. Those two agree, so the history too has a batch 1.8 s late.
That batch's times are those of one slow clock beside two right ones. No cure for it has been tried.

Under rules 1, a clock that is set back during another witness's pause gives the very times of one that jumps ahead, so only a lasting doubt is right for both.
Dropping the excuses after a stall was tried there too. It put 1.06% in doubt, and cured none of three seeds.
A sure cure is to give an audit the history's range. Beside a wrong clock and a missing witness, that leaves every batch in doubt.
`TestNoRareWeatherMisdatesAnAudit` is expected to fail.
