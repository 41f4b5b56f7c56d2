# Two readers failed on a sound, running archive

Found as leads by an independent test of the operator's tools.

**How it showed.** `verify` exited 1 in an archive's first 30 s, with "holds no batch". `audit --job` failed once while old log was dropped.

**Cause.** The first file stayed open for as long as any other. The search listed the tables of ids, and did not expect one to be gone when it opened it.

**Fix.** A run's first stretch is saved at once. `verify` still fails for a shard with no batch, or a keeper could empty one unnoticed.
The search passes over a table that rotation has taken. Log that was dropped during the search counts as a gap, unless it was replayed first.

**Tests.** `TestANewArchiveSavesItsFirstLogAtOnce` and `TestASearchGoesOnPastATableThatRotationTakes`, which failed before. No test drops log in the middle of a whole search.

**Cost.** One small file for each run.
