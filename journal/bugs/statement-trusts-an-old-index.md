# `statement` and `job` left out log that an older index did not list

**Found by** an independent test.

**How it showed.** A copy of an archive was cut off before its index. `export --to-end` had the last payment, while `statement` exited 0 without it and `job` denied it.

**Cause.** Only restores and exports looked for log files past the index.

**Fix.** `statement`, `job`, `history`, `audit` and `claim` open a stopped archive with those files. `job` replays them all, since such a copy may lack their tables of ids too.

**Test.** `TestAnswersHaveTheLogThatAnOldIndexDoesNotList`.

**Cost.** These commands now fail where such a file is damaged or one before it is missing, as an export does.

**What failed.** The first try changed nothing: the views that start at a time or a batch were made afresh, and lost the unlisted files.
