# An audit could date a batch seconds early (open for log of 0.2.0)

**Found by** running the generator of clock weather with more seeds. It has not been shown on real processes.

**How it showed.** One of 4,000 logs with machines that stand still had a batch dated a second early, with no doubt. More seeds gave errors of up to 7 s. The history kept the right range in each that was traced.

**Cause.** The judge went by a slow clock, and excused the right ones as fast, in three ways:

- The slow clock's witness was paused for about as long as it was slow. It so agreed with the others for one batch, which ended the doubt.
- After a stall, a right clock still had the excuse that an earlier pause had left.
- A fast clock was set right during a doubt. Its new lead was measured from the start of the range, which was the slow clock's time.

**Fix.** A doubt outlasts the last sign of differing clocks by ten certified batches. No excuse counts for the batch after a stall. During a doubt, a clock that has been set has its lead measured from the end of the range.

**Tests.** `TestAPauseRedeemsNoSlowClock` and `TestAClockThatIsSetRightKeepsNoExcuseBesideASlowOne`. The judge is still a set of rules of thumb, so other weather may yet mislead it.

**Cost.** Up to 0.2% more of the generated batches are in doubt.

**What failed.** Giving all ten batches a range left a lasting doubt after a pause. Keeping the history's range after every leap of its end put up to 1.8% in doubt, where the test allows 1%.

**What is left.** Times in log of rules 1 do not show that a clock was set. With one witness down, a clock that is set back while another witness is paused gives the very times of a clock that jumps ahead.
Only a lasting doubt is right for both. Dropping the excuses after a stall was tried there too. It put 1.06% in doubt, and cured none of the three seeds, which are 1 to 5 s early.
`TestAClockSetBackInAStallMisdatesNoOldBatch` is expected to fail.
