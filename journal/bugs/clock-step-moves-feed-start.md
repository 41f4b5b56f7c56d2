# Clocks that were set across a restart moved a reader's start

**Found by** the author of the fix for [follower-starts-late-in-silence](follower-starts-late-in-silence.md).

**How it showed.** A reader began from now while it was cut off. Most witnesses restarted with their clocks set ahead, and it then skipped that much of the log with no error.

**Cause.** The reader names its start by a witness's clock as it is now, and the log has times by that clock as it was. In the log, a step looks just like time spent down.

**Fix.** The time of day less `CLOCK_BOOTTIME` changes only when the clock is set. A witness's store checks that difference after each write, and keeps it in the file `clock` with the boot's id and the first batch that was saved under it.
A witness is sure of a time before its start only if the present setting already held then. After a reboot that goes back to the boot, so a follower that starts before the nodes do still works.
An unsure answer counts only if a sure witness gives the same batch. If that leaves no majority, the reader gets `ErrGap`.
A batch that came from a peer makes a witness unsure too. That ends the 100 ms by which a majority of newcomers could start a reader late.

**What lost on paper.** The reader's own time of day would not notice a slow clock that is put right at a boot, which is the likeliest step. Starting early in doubt would break `Cursor`'s promise to follow every earlier commit.

**What failed.** A reader that meets a gap in its first 2 s starts afresh, which is meant for changes that nobody had yet asked to be kept. That swallowed the new `ErrGap` too, whenever the restart was quick. It no longer does.

**Cost.** One system call for each write to the log, and a small file at each boot or setting of the clock.
A reader without a cursor gets `ErrGap` if all witnesses reboot before it first reaches them, though their clocks may be right. No clock spans that time, so any answer could be wrong. It can also get one if most reboot or are replaced.

**Tests.** `TestClocksThatAreSetAcrossARestartMoveNoStart`, `TestAStoreKnowsWhichBatchesHaveThePresentClocksTimes`, `TestAnUnsureWitnessCountsOnlyIfASureOneBearsItOut`.
On real processes, `TestAReadersStartOutlastsARestartOfEveryWitness` and `TestAReaderGetsAGapIfNoClockSpansTheTimeSinceItsStart`. No test sets a real machine's clock.
