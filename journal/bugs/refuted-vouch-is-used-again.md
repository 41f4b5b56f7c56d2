# A refuted `--vouch` was used again at the next crossing

**Found by** an independent reading of the code, as a lead. The simulator then showed it. No release has it: it came with [the word at a crossing](witness-that-missed-a-change-is-no-spare.md).

**How it showed.** An operator vouched for a disk from before two changes of members. A peer that lagged in the second set refuted the word, and the witness began to recover.
Both then got the next hand-over. The peer had never heard the witness in the third set, so the witness became good there, without four batches that it had helped to certify.

**Cause.** A refutation after a crossing only started a new run, and the process kept the word. Its other shards kept it too.

**Fix.** The process stops and says that the disk is an old copy, as after any other refutation. Started without `--vouch`, it recovers.

**Test.** `TestARefutedWordIsNotUsedAtTheNextCrossing`, which failed before.

**Cost.** The operator must start that witness again.
