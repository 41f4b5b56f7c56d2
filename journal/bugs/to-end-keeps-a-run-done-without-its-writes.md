# After `restore --to-end`, a run's job stayed done though its writes were gone

**Found by** an independent test. 0.6.0 has it too.

**How it showed.** The program of a `run --once`, whose id was in shard 0, credited an account in shard 1. The archive got the ending and not the credit. After the restore, the repeat was skipped with status 0.

**Cause.** The fix for [cut-drops-writes-keeps-id](cut-drops-writes-keeps-id.md) doubted only the runs after the cut of the id's own shard. A last cut's shards end at different times.

**Fix.** At a last cut, a run is kept as unclear and listed if any other shard ends before it did, with 100 ms for the clocks. That goes by the cut's [`_end`](last-exports-cut-is-refused-later.md) and not by where the archive ends now, so every site gets the same sum.

**Test.** `TestTheLastCutDoubtsTheRunsAfterAnotherShardsEnd`.

**Cost.** Such a job gives 66 even if it wrote nothing in the short shard.

**Left.** It goes by the shards' clocks, so it can miss a run if those of the short shard are over 100 ms ahead. A salvage without an archive has no log that dates its runs.
