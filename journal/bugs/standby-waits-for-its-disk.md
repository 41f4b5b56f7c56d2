# A standby with a hung disk never took over

**Found by** an independent test of disks. A standby's disk hung, and later the leader was killed. After 26 seconds no epoch had opened, though a leader needs no disk.

**Cause.** Changed records queued up behind the stuck checkpoint, until the standby fetched no more. It gave up its checkpoint only on opening an epoch, for which it first had to catch up.
A live snapshot waited for the checkpoint too, and for the disk work of any refill that it was to replace.

**Fix.** A coordinator gives up its checkpoint as soon as it is elected, and begins none until the epoch is open. A live snapshot starts at once, and the refill that it replaces is cleared away whenever its disk answers.

**Test.** `TestStandbyWithAHungDiskTakesOver` hangs the disk in a checkpoint and in a refill. On real processes the takeover took 2.0 s for 170 MiB.

**Cost.** None. Until it is elected such a standby still falls behind, so the failover takes as long as one without a standby.

**Dropped on paper.** Giving up every checkpoint that holds batches back. A standby with a slow disk would then never finish one.
