# An interrupted reversal could not be finished after the retention

An independent test of the manual found this. The program in docs/changes.md dated its reversals with a time from its command line. Run again after the retention, it stopped with `ErrTooOld`. With a new time, it reversed the first job twice.

It relied on remembered ids alone, though it read its own reversals in the feed. It now skips each commit whose reversal is there, and its ids have no date, so there is no time to give.
It also takes `-prefix`, without which a confined key could not read the feed.

The test is [that of the other bug in this program](reverse-skips-a-job-paid-twice.md).
