# A change counts on a witness whose disk hangs

**Found by** an independent test of changes of members. Of five witnesses one was dead and one had a hung disk. An order removed two of the healthy three, and the shard stopped.

**Cause.** Readiness looked only at the ledger in memory, which goes on while a sync hangs. A crossing waits for every job beside the core.

**Fix.** A node is counted on only if all the jobs that it had begun when it took the order have ended, which includes saving the order, and none has since lasted 2 s. That is the very thing for which the crossing waits.
A coordinator seldom writes, so it saves a waiting order again every 2 s.

Withholding the boot nonce would have been simpler. But a witness whose sync is merely late would then be left out of the stop, and have to recover. So the disk has a flag of its own.

**Test.** `TestAChangeCountsOnNoHungDisk`, for both roles, and for a disk that hangs before the order or while it waits.

**Cost.** One comparison at the end of each job beside the core, with no reading of the clock.

**What is left.** A disk that hangs in the last seconds before the stop is a fault of the new set, as a crash at that moment is.
