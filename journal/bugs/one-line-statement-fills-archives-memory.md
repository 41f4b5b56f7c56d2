# A statement of one line took gigabytes of the archive's memory

**Found by** an independent test.

**How it showed.** A fee account had one write in the period and 600,000 after it. Its statement took 7 s, and took the archive from 37 MiB to 2 GB.

**Cause.** To prove the period's end, the reader kept every later line up to the end of the volume, and used 16 at most. It also kept each commit whole, and counted commits and not bytes.

**Fix.** It keeps 16 lines, and passes over later commits without looking for their other shards. Of a large commit it keeps only the record's write and the ids, and it holds 32 MiB of commits at most. The same question now takes 3.3 s and 166 MiB.

**Test.** `TestAStatementKeepsFewOfTheWritesAfterItsPeriod`, `TestAStatementKeepsOnlyItsOwnWriteOfAWideCommit`, `TestAStatementGoesOnAfterManyWritesThatFastClocksHaveDated`.

**Cost.** If the period does go on after the lines that were passed over, they are read twice.

**Not taken.** Stopping at the first certificate from after the period would be quicker still. But if the clocks were fast for a moment, one write would end the statement, and the period's later writes would be left out with status 0. So the time still grows with the record's writes in the volume.

**Left.** The other shards' parts of 16,384 lines are in memory at once, each with its ids.
