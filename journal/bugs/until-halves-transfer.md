# `restore --until` made money when two shards' clocks differed

A reading of this journal led to the test. With one shard's clocks 5 s ahead, balances of 1,000 added up to 1,023.

**Cause.** `CutAt` told true cites from false ones by the clock: one that led more than a second past the moment was skipped in silence.

**Fix.** A cite is followed if its digest is the batch's, however late that is, and `restore` says that it kept later writes. Cites are collected every 300 batches, because a shard whose clocks are
far behind forgets them before it reaches the moment.

A cite beyond the archive's end has no digest to compare. It is false if the backup found it so, if its session has cited a false digest, if it is 2³² batches ahead, or if the cited shard's archive has a true cite of the
citing batch or a later one. Otherwise the restore fails. So a hostile key that alone crosses shards, and cites only beyond the archive, blocks the moments from its first such cite until its session is forgotten.
Every rule that I found to avoid this trusted a clock again.

Moving the other shard back was the alternative. It would let one false cite cost all that followed, and drop transfers that were acknowledged before the moment.

**Tests.** `TestATrueCiteIsFollowedHoweverLate` and the two `TestACiteBeyondTheArchive` tests in `follow`. `TestALateCertificateOfAnOldBatchHalvesNoTransfer` had an honest worker cite with no digest, and has the true one.

**Cost.** See [the jump of the clocks](until-stops-at-an-old-clock-jump.md).
