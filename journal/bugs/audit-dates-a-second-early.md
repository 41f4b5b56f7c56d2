# An audit could date a batch seconds early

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

**What that left.** The judge is a set of rules of thumb. Of 14,000 fresh logs in seven climates, these still had a wrong date:

| weather | error | before the fix |
|---|---|---|
| Rules 1, whose times do not show that a clock was set (two logs) | 1 s and 8 s early | the same |
| A machine stands still through a stall, and another witness goes missing | 6 s early | the same |
| A clock is a second fast beside a paused witness (one seed, in two climates) | 1 s late | the same in the one that was compared |

An independent count on 10,500 other logs found wrong dates in 11 before the fix, and in 6 after it, all of them among the 11.
Two are under rules 1. Four are one seed, 20928, in which a witness is paused for as long as another's clock is fast. Those two agree, so the history too has a batch 1.8 s late.
That batch's times are those of one slow clock beside two right ones.

Under rules 1, a clock that is set back during another witness's pause gives the very times of one that jumps ahead, so only a lasting doubt is right for both.
Dropping the excuses after a stall was tried there too. It put 1.06% in doubt, and cured none of three seeds.
A sure cure is to give an audit the history's range. Beside a wrong clock and a missing witness, that leaves every batch in doubt.

## The second fix: no judge

The judge had been patched many times, and every larger set of seeds misled it again. It is deleted, with 373 lines, and an audit has the history's range.
What the audit did with one time now takes the range: `--late` and the list of orders show both ends, a claim counts a late call that may lie outside its period as unknown,
and a hindrance by the witnesses lasts to the end of its batch's range. A leader's term starts at its certificate's median within that range, since workers date their calls by the same.

**The history's own case.** A history leaves out a low signer's time once a majority has agreed on a later one for 300 ms. It counted that agreement from before the clock jumped and the witness paused,
when all had agreed, so the first batch of the pause passed. A leap of a witness's time now starts its count again.

I took that for the whole cure. Then I gave the weather a witness that gets every batch some seconds late, as behind a full link. Its times run on, and agree with a fast clock for as long as both last.
So a witness now counts only once it has also been in a certificate during that agreement, which one that lags is not.

| history's rule, seeds 20000 to 20999 | logs with a wrong date: plain | a witness lags | and machines stand still | batches over 1 s in doubt: plain |
|---|---|---|---|---|
| as released | 1 (1.8 s) | 18 (up to 8 s) | 9 | 27.8% |
| a leap starts the count again, and the witness must have signed | 0 | 0 | 0 | 28.3% |

No other climate has a wrong date in those seeds, but for the clock that drifts by 40%: two logs are 400 ms off, as before, within the promised second.
In 5,000 fresh seeds of each of eight climates, no date was over a second wrong, and no doubt lacked a cause.
The plain range, always from the lowest signer, would need no memory. I did not take it, since one slow clock among healthy witnesses would then make `restore --until` refuse for good.

**Tests.** `TestAWitnessThatIsLateByAFastClocksLeadMisdatesNoBatch` fails under the released rule. `TestAPeriodKeepsTheCallsWhoseBatchesAreInDoubt` checks the list and the claim.
`TestNoWeatherGivesABatchAWrongDate` has the seeds of the expected failure, and of the tests that this page and others name for the judge, with a slack of 300 ms where some had a second.

Its limit of 1% in doubt is replaced, since only a guess can meet it: the weather has a wrong clock beside a missing or late witness for a quarter of its batches. Each batch must now have a cause for its doubt.
None may be over 100 ms wide once a majority has been sound for a second and has signed. None with right signers may be wider than it waited.
The climate `muddled` falsified the judge's memory, and went with it. Two tests wanted one time from a wrong clock beside a distant or missing witness. Their successor wants a range that holds the truth and is no wider than the clock's error.

**Cost.** In that weather an audit has 28% of the batches in doubt, where it had 0.9%. Which replies are late does not change, only whether one near the end of a period is `MAYBE OUTSIDE`.
Beside a slow clock, a witness that is never quick enough for a certificate no longer ends the doubt.

**What that left.** A witness that signs while it lags, because it is needed, and then keeps just that lag beside a clock that is as fast, gives the very times of one slow clock. No generated log has had that.
One made by hand is dated 5 s late, which [the order of the log](equal-lag-misdates-a-history.md) has since ended.
