# One worker's false cite made `restore --to-end` drop everybody's later writes

**Found by** an independent test, whose altered worker made one transfer between its own two records and cited batches a million ahead.

**How it showed.** The archive was whole. The restore exited 0, ended both shards before that transfer, and blamed the archive.

**Cause.** A cite beyond another shard's end was believed until a later transfer showed it false.

**Fix.** The restore [asks whether a transfer is halved](to-end-drops-writes-after-a-refusal.md), so a false cite alone costs nothing.
A worker can go further, and write a pin that no home has decided. That is just what a short archive of the home looks like, but for the time at which that archive ends. If it goes on for over a second after the write, the restore refuses, prints both cuts, and takes either as `--cut`.

**Not chosen.** Believing the clocks there without asking would halve an honest transfer if one shard's clocks were ahead and its archive short.

**Tests.** `TestAFalseCiteCostsTheEndOfAnArchiveNothing` replaces a test that demanded the loss. `TestAFalseHalfOfATransferLeavesTheChoiceToTheOperator` has the second case.

**Cost.** None beyond that replay. Such a worker can still cost its shard the writes from a second before the home's archive ends.
