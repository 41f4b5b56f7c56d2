# A returning witness held two copies of its shard

**Found by** an independent test of disks. A witness came back to a nearly full shard that had been overwritten meanwhile, and passed its 600 MiB at every start. On an empty disk it fitted.

**Cause.** A refill loaded the peer's checkpoint into a second ledger while the first was still there. The limit on records gives one ledger half of the memory.

**Fix.** A coordinator has promised nobody its ledger, and drops it when the first chunk comes. A witness needs its own until the copy is whole, for view changes and in case the source dies.
So it writes the chunks to its disk, and reads only the first, to learn the batch. Then it sheds the old ledger and loads the file. Meanwhile it waits as it does for a long batch.
The copy replaces the log only after it has loaded. An empty witness still loads while it copies.

**Test.** `TestRefillHoldsOneLedger` measures the heap at the install, for both roles, and fails without the fix. On real processes the peak was 549 MiB.

**Cost.** A returning witness loads after the copy and not during it, and is silent for as long as that takes. A coordinator whose refill fails starts from nothing.

**A second cause.** Later runs still passed the 600 MiB at every start, but before the copy was loaded, with only 345 MiB live. A node gave Go nine tenths of a control group, but all of `GOMEMLIMIT`.
Go lets garbage fill its limit, as it does in a fast replay, and the program's own code comes on top. Now the collector gets nine tenths however the memory is given.
The peak is 551 MiB, also on a shard that is 98% full of the values that waste most. `TestGarbageCannotFillAllOfGOMEMLIMIT` fails without that, and `TestWritersWithoutEndKeepWitnessesWithinTheirMemory` now holds real witnesses to `GOMEMLIMIT` itself.

**What failed.** Go allocates up to a quarter more than a long value's length, which had been blamed. Counting that made the shard refuse records that it had taken before, and that the manual promises room for.
Five eighths for records and three for the allowance still fit, which `TestLongValuesTakeAtMostAQuarterMoreThanTheyCountFor` guards. Forcing a collection between the two ledgers did not help: one run of two still failed.

**Dropped on paper.** Installing first and then loading as at a start needs less code, but a copy that does not load would then have replaced a good log. An empty ledger in the meantime would answer listings wrongly, and forget revoked keys.
