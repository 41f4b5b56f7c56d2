# Each change pauses the shard for longer

**Found by** an independent test of changes of members. The slowest call in a change took 50 ms at first, and 595 ms at the 168th.

**Cause.** A cluster file includes all before it. For each of those, `Parse` hashed all earlier ones again and compared their keys' roles, so it cost the square of their number. It also tested every key of every file for soundness.

**Fix.** One pass from the oldest file carries the last digest and the roles of all keys so far. Each key is tested once.
Storing the digest in the file would have been shorter, but the owner's tools edit files in place, and a stale digest would be signed.

**Test.** `TestParsingALineCostsInProportionToItsLength` counts allocations.

**Cost.** None. Parsing still happens in the core's turn, and still checks a signature for each file.
