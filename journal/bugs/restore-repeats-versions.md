# A restore used versions again, so a stale condition held

Found by an independent test of backups.

**How it showed.** After a backup, a worker read a balance at version 2. The cluster was restored, and a deposit made version 2 again. The worker's write with `IfVersion(2)` succeeded, and the deposit was gone.

**Cause.** A restore kept each version, and the next write added one. Only tokens had the incarnation in them.

**Fix.** Each incarnation has 2⁴⁵ versions of its own. A restored shard's floor is the incarnation times that, which covers new and forgotten names. A restored record keeps its version, and carries the same floor until its next write.
An entry has no room for a second number. So bit 62 of the version marks such a record, and the floor follows from the entry's tickets, which have the incarnation.
No rule changes: the mark is in a restored shard's first state, and older logs have none. An upgrade from format 1 loses no write, and sets no floor.

**Designs that lost.**

- Raising every version during the restore needs no change of format. But the manual promises that a restore keeps versions, and a condition on a record that nobody has written would fail.
- Taking the floor from the tickets with no mark would change the logs of clusters that earlier releases restored. An entry's checker does not know its batch's rules.

**Tests.** `TestNoVersionComesAgainAfterARestore`, and three vectors, which both verifiers check. `deleted.txtar` and `TestAForgottenRecordStartsAgainAboveItsVersion` expected the backup's version plus one, which was the bug. They now expect the floor plus one.

**Cost.** Versions have 14 digits after a restore, and pass 2⁵³ at the 256th. A grant makes a few more comparisons. A run of early commits guesses one version wrongly for each restored record, and runs again.
A cluster that an earlier release restored has already used its versions again.
