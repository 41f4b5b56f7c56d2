# A start read all the log that is kept for others

**Found by** an independent test on separate machines. With 2 GiB of log from before the checkpoint and disks of 125 MiB a second, a witness listened only after 31 to 46 s.

**Cause.** The store checked and indexed every segment before it opened.

**Fix.** It reads the first record of each, which says where the log stood, and replays only from the segment that the checkpoint needs. An older one is indexed when a read first reaches it, from the newest back, since a later truncation may have ended its batches.
Damage there now costs only that log and what is before it, and is logged. It used to cost the whole store.

**Test.** `TestAStartReadsOnlyTheLogThatItNeeds` counts the bytes. `TestOlderLogIsRightWheneverItIsRead` and `TestDamageToOlderLogCostsOnlyThatLog` cover the rest.

**Cost.** The first reader that is far behind waits for the segments between, at most as long as the start did. Damage to older log that nobody reads goes unnoticed until that log is dropped.

**Dropped on paper.** Deleting the older log at a start would leave gaps in archives. Reading it in the background would take a slow disk from the log just when the witness catches up, and mostly for nobody.
