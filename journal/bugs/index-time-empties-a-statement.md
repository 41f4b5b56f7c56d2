# One altered time in an archive's index emptied a statement

**Found by** an independent test.

**How it showed.** The keeper set a span's time back and mended the checksums. `verify` passed, and a statement without a book exited 0 with none of its three payments.

**Cause.** The statement's reader left out each span that the index dated before the period. `history` and `audit` already checked such a time against the log.

**Fix.** Log is left out only once a certified batch at its end, or just after it, is from before the period. The end of another shard's log is read from the log too. `verify` also holds the end of each of the book's files to its last batch.

**Test.** `TestAStatementRestsOnNoTimeOfTheIndex`, and a case of `TestACheckFindsABookThatIsNotTheLogs`.

**Cost.** Without a book, a statement reads one more stretch for each shard that it searches.

**Not taken.** `verify` could compare the index's times. But a span's time is that of any later batch, which a crash may even have lost, so only an inequality holds. Clocks that were set back would break that in an honest archive. And the reader would still be wrong for whoever skips `verify`.
