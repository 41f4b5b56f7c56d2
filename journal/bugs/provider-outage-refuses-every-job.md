# While the coordinator was down, the book refused every job

**Found by** an independent test of [the rule for whole answers](../whole-answers.md), which caused it. It was in no release.

**How it showed.** With the coordinator killed, `job --books` waited ten seconds and exited 1, even for an old job. So did a statement up to the present.

**Cause.** An answer needed the witnesses' last batch. The archive takes only settled batches, and it takes a later batch to settle one. So without a leader the book never got there.

**Fix.** The query for a witness's status can carry a name. The witness then says which of its unsettled batches last made an entry of that record or id, from the journals that it keeps for undoing them. The answer needs the log up to that batch, and all that is settled. So a batch that a majority has countersigned still counts for the names that it has.

**Test.** `TestTheBookAnswersWhileNoCoordinatorLeads` and `TestOnlyTheNamesOfAnUnsettledBatchNeedIt`.

**Cost.** A witness goes through the steps of its unsettled batches once or twice for each question. The status has one more optional field, which needs no new rules: a witness of 0.6.0 leaves it out, and its last batch counts as before.

**Left.** A name that an unsettled batch has, or that an open transfer has pinned, is refused until a coordinator leads again. A repeat of the job tells its outcome then. With several shards, a statement waits ten seconds for the other shards before it answers.

**Rejected.** The feed's last batch with any work would have passed the test's script. But one held lock makes every batch count as work.
