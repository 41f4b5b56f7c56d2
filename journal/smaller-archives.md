# A smaller archive

**The problem.** An archive took 180 bytes a grant, or 56 TB a month at the main job's rate. Half of that was states, one for each state's worth of log.

**Compression.** Each stretch of log is one zstd frame, so a reader still skips and checks record by record. Four files of the main job with ids, 3.5 million grants, were compressed again on one core of a busy machine:

| | bytes a grant | MB a second |
|---|---|---|
| as it was | 78 | |
| **zstd, fastest** | 42 | 157 |
| zstd, default | 40 | 89 |

The keeper must stay ahead of bursts of 31 MB a second, so it takes the fastest. 23 of the 42 bytes are the benchmark's random values.
States are compressed too, to 60% in a trial. The index has their plain size, which says how much memory a replay needs. `--size` goes by that, and so leaves some room unused.

A log that compresses very well would have put its states ten times as far apart, and made each look-up as much slower. So a state is also due after twice its size of uncompressed log.

**Thinning.** After two days only one state an hour is kept: the last from which that hour's claim can start. That also suits an export at midnight. No log is dropped, so no answer changes, but an old exhibit or export replays up to an hour.
A state's file outlasts its place in the index by one file of log, for a reader that has just read the old index.

| bytes a grant, for a month | |
|---|---|
| log, measured for [an hour](an-hour-of-books.md) | 45.8 |
| tables of ids, likewise | 2.9 |
| the states of the last two days, computed | 1.9 |
| a state of 2.2 GB an hour, computed | 3.1 |
| in all, beside a target of 55 | 54 |

Both computed rows take 60% for a state's compression, which was measured on one with a minute of ids. Without any it would be 57. An archive that keeps under two days takes about 80.

**Cost.** 0.5.0 cannot read the new files of log, and says that it needs a later release.
