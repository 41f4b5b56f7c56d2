# A restart from supplements hid memory from the gauge

**Found by** an independent test. After a mass deletion and a rolling restart, `status` counted 33 MiB of data where each witness had 650 MiB resident. Long values were then accepted until all three were over their memory.

**Cause.** The table and the arena give no memory back, so the footprint keeps their peak. That was taken only between batches. A start filled the arena from the checkpoint and emptied it from the supplements before anything measured it.
A start also never tidied the arena, so values kept pages in each size class that the supplements took them through.

**Fix.** The peak rises where the memory is counted, and the arena is tidied before each supplement.

**Test.** `TestALedgerFromSupplementsCountsTheMemoryThatItHasTaken` counted 0.1 MB in place of 1.6 without the fix, and took twice the pages.

**Cost.** One comparison for each value that changes its length.
