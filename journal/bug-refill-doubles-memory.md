# A returning witness held two copies of its shard

**Found by** an independent test of disks. A witness came back to a nearly full shard that had been overwritten meanwhile, and passed its 600 MiB at every start. On an empty disk it fitted.

**Cause.** A refill loaded the peer's checkpoint into a second ledger while the first was still there. The limit on records gives one ledger half of the memory.

**Fix.** A coordinator has promised nobody its ledger, and drops it when the first chunk comes. A witness needs its own until the copy is whole, for view changes and in case the source dies.
So it writes the chunks to its disk, and reads only the first, to learn the batch. Then it sheds the old ledger and loads the file. Meanwhile it waits as it does for a long batch.
The copy replaces the log only after it has loaded. An empty witness still loads while it copies.

**Test.** `TestRefillHoldsOneLedger` measures the heap at the install, for both roles, and fails without the fix. On real processes the peak was 549 MiB.

**Cost.** A returning witness loads after the copy and not during it, and is silent for as long as that takes. A coordinator whose refill fails starts from nothing.

**Left.** A long value counts by its length, though Go may allocate up to a quarter more. That comes out of the other half of the memory. Later runs peaked at 573 to 595 MiB, and one on a busy machine passed the 600 at all three starts.
This is the likely cause, and no fix has been tried. `TestLongValuesTakeNoMoreThanTheyCountFor` shows it, and is expected to fail.

**Dropped on paper.** Installing first and then loading as at a start needs less code, but a copy that does not load would then have replaced a good log. An empty ledger in the meantime would answer listings wrongly, and forget revoked keys.
