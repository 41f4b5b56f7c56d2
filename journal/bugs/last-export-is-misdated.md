# `export --to-end` was "as of" a time whose acknowledged writes it lacked

**Found by** an independent test, with two healthy shards and a running archive that had saved only the busier one's file.

**How it showed.** The export had that shard's late writes, lacked one from six seconds earlier in the other, and gave the later time.

**Cause.** A cut's time was that of its latest shard, though the last cut's shards end apart. Only `--at` had the keeper save first.

**Fix.** The last cut is as of its earliest end, for a restore too. The export names each shard that goes on over a second longer, and first has a running keeper save its files.

**Not chosen.** Ending every shard at the earliest end. This is the export that one takes after losing a shard, and it would drop the others' later writes.

**Test.** `TestTheEndOfAnArchiveKeepsAShardThatGoesOnLonger` now checks the time.

**Cost.** Beside a running keeper, the export waits about half a second, or three if the cluster is down.
