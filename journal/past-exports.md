# An export as of a past moment

**The problem.** Yesterday's balances took a backup, the owner's key and a second cluster. `restore --until` also read the log to its end, which is a terabyte for each day at the main job's rate.

**What was built.** `export --at` gives the archive's own states to the code that takes a restore to a cut. So it has the same dates, the same refusals and the same handling of transfers across shards.

The new question was how far to read. A restore reads everything, since the clocks may later be set back over the moment.

| option | |
|---|---|
| Read to the end | Hours for a day, and a step of the clocks next month would refuse last night's export. |
| Note each hour's earliest and latest time | Exact, but only for archives that have such notes. Not built. |
| Read the first stretch of every later file | It works on any archive, but reads 16,000 files for each day. Not built. |
| **Go by the times of the states in the index** | Built. It starts before the first state that is not early, and reads through the last that is, and a minute past the moment. |

That misses a setback which begins and ends between two later states. Clocks that were put right so soon were wrong in the second pass, so the first is the one to give.

**Measured.** The archive had 180 s of the main job with ids: 3 million records, 2.1 GB of log and states of 0.85 GB. The moment was about 90 s after a state, which was as far as one could be.
On four cores of a busy machine the export took 21 s and 3.6 GB, beside a target of 2 minutes. It does not depend on how much log follows, which `TestAPastCutReadsOnlyTheLogNearIt` checks.
With a whole hour of ids the states are larger and further apart, and [it takes up to two minutes](an-hour-of-books.md).
