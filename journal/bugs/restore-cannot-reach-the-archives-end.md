# `restore` could not keep an archive's last batches

**Found by** an independent test that killed every node under load.

**How it showed.** `--until` with the present time was refused, since the archive ended earlier. With the time of that end it dropped the last batch, whose writes may have been acknowledged. No command printed a later cut.

**Cause.** `--until` keeps only batches that are wholly before a later one, and `history` prints only the cut before a write.

**Fix.** `--to-end` takes the archive's last cut. A refusal for a time or a cut beyond the archive prints that cut too. [The design](../restore-by-cut.md#the-archives-end) says what it does with several shards.

**Test.** `TestTheEndOfAnArchiveHasAllButHalfATransfer` ends each of two shards at every batch of a transfer, and compares the result with the greatest cut that `--cut` finds whole.
`TestNeitherAGapNorDamagePassesForTheEndOfAnArchive` and `restore-to-end.txtar` cover the rest.

**Cost.** It reads the archive once more, and with several shards at least twice more, without replaying it.

**What is left.** A worker's false cite of a batch beyond the archive looks like half a transfer, until a later transfer shows it false. Without one, `--to-end` drops that shard's log from the cite on, and says so.
