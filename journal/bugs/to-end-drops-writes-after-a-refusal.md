# `restore --to-end` dropped a healthy shard's writes for a payment that was refused

**Found by** an independent test, which joined two copies of an archive so that one shard ended before the other.

**How it showed.** After the short shard's end, one payment across both was refused. The restore then dropped five later writes within the healthy shard, and said that they might hold half a transfer.

**Cause.** A shard ended before its first cite of a missing batch. But a worker cites at every step across shards, even if the job writes in one shard or in none.

**Fix.** The cut by cites is now only the start, since it is sure to be whole. `halves.go` replays the batches after it with the change feed's recorder, which names each leg's steps. Three of them rely on a step in the other shard:

| a cut that has | must have |
|---|---|
| a decision with writes for a pin | that pin's grant |
| a pin's write | the decision |
| a home's forgetting of the decision | the pin's write |

A job that was refused relies on nothing, and nor do the steps at a home that was only read. The pin's write was at first excused too, which was [a new bug](to-end-keeps-a-write-without-its-decision.md). Each shard ends before its first step whose other half is not kept, until none moves.

**Not chosen.** Reading the frames without a replay cannot tell a pin's commit from any other, nor see when a waiting post is decided. Keeping the record of the whole archive would take memory for every transfer since the backup.

**Test.** `TestTheLastCutOfARandomArchiveHasEveryWriteThatHalvesNoTransfer` gives two or three shards random ends, old indexes and false cites, and compares the cut with the best of all cuts, found by trying each against the workers' record.
`TestTheEndOfAnArchiveHasAllButHalfATransfer` took the cuts that `--cut` accepts for the whole ones, and so shared the mistake. It now works them out from the transfer's steps.

**Cost.** If the cites leave anything out, one more replay from the backup, with a second copy of all shards in memory. A site that gives such a cut pays that too.
