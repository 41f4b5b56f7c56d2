# Mass delete gaps the feed

Found by an independent review of what the journal and the manual admitted.

**How it showed.** Deleting many large records at once could make every witness drop changes, so readers got `ErrGap`.

**Cause.** A delete is short in the log and long in the feed, and a witness dropped what its disk was too far behind on. With a disk that wrote nothing meanwhile, eight deletes of 16 MiB left a gap.

**Fix.** It drops no page. While its budget for them is used up, it takes no further batch, as it already did for a checkpoint that falls behind (`Replica.Congested`).

**Cost.** In a shard that has a reader, grants wait while a majority's disks are 32 MiB or more behind the changes.

**Test.** `TestAMassDeleteLeavesNoGap`. The older check of that memory's bound now heeds `Congested`, as a witness does.

## One batch of over 192 MiB

**Cause.** Such a batch was left out, since one record of the store could not hold its page. That takes 13 of the largest commits in one round.

**Fix.** A batch of over 4 MiB is kept and served in sections, which end between two commits. A reader asks by step, so it can change witnesses inside a batch, and joins the sections.
The ledger's notes and the sections only point to long old values, which the undo holds anyway. A section is encoded when it is saved or served. So a batch that replaces 208 MiB allocates under 16 MiB, where one just below the old limit was copied twice.

**What lost on paper.** Raising the limit would have had every witness copy most of its shard at once. A rule that puts commits off would have changed what a batch does, for the sake of a feed that may have no reader.

**Cost.** Twelve more bytes in a question and its answer. A reader still holds a whole batch. Witnesses keep 1 GiB of changes, so a larger batch is too old at once.

**Tests.** `TestAHugeBatchLeavesNoGap`, now at full size, `TestPagesThatEndInsideABatchOutlastARestart`, `TestABatchOfSeveralPagesComesWholeFromAnyWitnesses` and `TestTheFeedHasEveryDeleteOfALongBatch`.
The simulator's random runs make no batch that long. With sections cut to 150 bytes for a trial, 48 runs with a reader passed.
