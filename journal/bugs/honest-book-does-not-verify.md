# `verify` refused an honest book

**Found by** an independent test, in a record whose archive saved a file every second and was killed now and then.

**How it showed.** `lockledger verify` on the archive said that "the book has another time than the log". The two times were 0.15 ms apart.

**Cause.** A batch without a certificate of its own is dated no earlier than the last certified one, if that moves it by 100 ms at most. The keeper starts a replay for each file, and so lacks that bound for the file's first batches. `verify` replays straight through, and has it.
The check wanted the two dates to overlap, and each was a single instant.

**A first fix** let them be 100 ms apart. That hid the cause, which could also [make a statement differ from an export](statement-differs-from-export.md).

**Fix.** A batch is no longer moved up to the one before it, so every reader gives it the same time.

**Test.** `TestACheckFindsABookThatIsNotTheLogs` refuses a book that is off by a nanosecond, and takes one with a wider range.
