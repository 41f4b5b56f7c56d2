# Mass delete gaps the feed (open for one batch over 192 MiB)

Found by an independent review of what the journal and the manual admitted.

**How it showed.** Deleting many large records at once could make every witness drop changes, so readers got `ErrGap`.

**Cause.** A delete is short in the log and long in the feed, and a witness dropped what its disk was too far behind on. With a disk that wrote nothing meanwhile, eight deletes of 16 MiB left a gap.

**Fix.** It drops no page. While its budget for them is used up, it takes no further batch, as it already did for a checkpoint that falls behind (`Replica.Congested`).

**Cost.** In a shard that has a reader, grants wait while a majority's disks are 32 MiB or more behind the changes.

**Test.** `TestAMassDeleteLeavesNoGap`. The older check of that memory's bound now heeds `Congested`, as a witness does.

**Still open.** A single batch with over 192 MiB of old and new values is left out, since one record of the store cannot hold its page. That takes 13 of the largest commits in one round, and `TestAHugeBatchLeavesNoGap` shows it with a scaled limit.
It needs pages that end inside a batch, or a rule that puts commits off. Neither has been tried.
