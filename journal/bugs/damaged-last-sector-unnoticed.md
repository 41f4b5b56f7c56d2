# A bad last sector passed for a torn tail

**Found by** an independent test of disks. With one of three witnesses stopped, a write was acknowledged, the power failed, and a second site was lost.
The last sector of the remaining log was garbage. That witness started without a warning, the operator vouched for it truthfully, and a read gave the older value.

**Cause.** After each sync the store wrote a mark behind the records, to show that they had been whole. The mark lay in the same sector as the records, and was never synced.
So the bad sector took it along, and so did most power cuts. Without it, a start took any bad record of the last write for a torn one. A log that had lost its last file, or the end of it, passed too.

**Fix.** A small file, `end`, names the last segment and how much of it is synced. A write syncs the log, then writes and syncs `end`, and only then returns.
So the file never claims more than was durable, and a plain power cut cannot look like damage. It covers all that a witness has spoken of, so damage cannot look like a power cut.
A log that breaks off before it is damaged. A start also records there what it has made durable itself. The mark in the log is no longer written, but is still read in older stores, which get the file at their first start.

**Tests.** `TestDamagedTailIsNeverTakenForATornOne` cuts the power, and then zeroes each sector of the last segment, shortens it at each, and removes it. It failed on its first seed without the fix.
`TestCrashAtEveryStep` shows that no power cut is taken for damage, and `TestStoreWithoutAnEndFileGetsOne` covers older disks.

**Cost.** Every write of the log takes two syncs, one after the other, and one more block. That is on the path of each grant and commit. Each shard holds one more file open.
In three alternating runs of 4,000 writes of 16 KiB, on a virtual disk that other programs kept busy, the median write went from 0.25–0.31 ms to 0.49–0.62 ms.

Most writes have since gone back to [one sync, with a second copy](../one-sync.md).

The new file also hid the mutant that sets a store aside without syncs, so `TestDamagedDiskComesBackEmptyOrWhole` repeats its cuts on a disk that lacks it.
And it shifted the simulator's random draws, which showed that `TestFullDisksLoseNoPlaceAndNoAcknowledgedWrite` had failed on 4 seeds of 25 all along:
its coordinator restarted with a checkpoint interval that was meant for one witness, and so never met its full disk.

**Dropped on paper.**
- *The mark in the next sector, or synced with the next write.* The power can fail first, and the last acknowledged write is then as bare as before.
- *A second copy of the header under the same sync.* A whole header with a bad body is what both a tear and damage leave.
- *Letting the peers decide.* After a power cut every witness may have such a tail. If those count as lost disks, a plain power cut needs an operator. If they do not, two damaged ones lose a write.
- *Dropping everything after the recorded end.* It is simpler, but a stale `end`, from a copy of a running node or a run of the previous release, would then delete synced batches.
