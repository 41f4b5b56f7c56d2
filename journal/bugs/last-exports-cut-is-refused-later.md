# The cut that `--to-end` printed was refused once the archive had grown

**Found by** an independent test, on a healthy cluster.

**How it showed.** `export --at` refused 3 of 10 such cuts, as halving a transfer or as not of one moment. A site whose archive went further than the owner's would have refused the owner's cut too.

**Cause.** A last cut is excused from two checks: it may cite what it lacks, and its shards need not end together. But a cut counted as last only if it was that of the archive as it is now. 0.6.0 had that for the second check, and two later fixes made it common.

**Fix.** With several shards, a last cut's text ends in `_end`. Such a cut is judged by the steps of its transfers, as `--to-end` judges, and refused if it halves one. It keeps its date. A cut without the ending is judged as before.

**Not chosen.** Judging every cut by its halves would leave "not of one moment". No log tells a former end from a feed's cursor that is far ahead in one shard, which must be refused. Nor can `--to-end` print only cuts of one moment: it would drop a healthy shard's writes.

**Tests.** `TestTheEndOfAnArchiveStaysACutOnceTheShortShardHasGrown`. `TestTheEndOfAnArchiveHasAllButHalfATransfer` tries every cut as a former end, and the random test gives each cut to a grown archive.

**Cost.** Programs and agents of 0.6.0 refuse such a cursor. For the change feed it means the same without `_end`. Judging it takes a second replay if it cites what it lacks, up to 10,000 batches past the cut.
