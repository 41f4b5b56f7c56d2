# One stray quote made `import` take seven times the file's size in memory

**Found by** an independent test, with a file of 382 MiB whose third line opened a quote.

**How it showed.** `import --dry-run` took 2.7 GiB before it refused the file.

**Cause.** The parser and the window beside it each held the whole row, which ran to the end of the file.

**Fix.** The window, which feeds both the CSV and the JSON parser, stops at 8 MiB of one row. The error names the line on which the row began. The search for a header reads no more than that either. The same file now takes 85 MiB.

**Test.** `TestARowThatNeverEndsIsRefusedAtItsFirstLine`.

**Cost.** A row of over 8 MiB is refused, even if that is in a column which import leaves out. No value may pass 64 KiB.
