# A witness's start passed its memory

Found by an independent record of clients' requests under faults. The last release has it too.

**How it showed.** A witness had 400 MiB, four shards and 4 MiB of records. Each plain restart took 530 to 590 MiB, so a control group would have killed it every time.

**Cause.** A start checks the log in whole segments of 32 MiB, four at once, and did so in all shards at once.

**Fix.** A quarter of the memory is for that. It sets how many shards are loaded at once, and how far each reads ahead. What counts as damage or a torn tail is untouched.

**What failed.** That alone still gave 388 MiB: used buffers stayed as garbage up to the collector's limit, and one more can overshoot it. They are now collected after each shard, and the case takes 167 MiB.

**Test.** `TestAWitnessWithALongLogStartsWithinItsMemory`, which took 257 MiB of 160 before, and now takes about 100.

**Cost.** A collection for each shard. A node with under 512 MiB for each shard checks its logs with fewer cores.
An independent test saw no slower start: with 1 GB of cached log in four shards and 256 MiB, 0.7 to 0.9 s against 1.0 to 1.2 s. One segment is still read whole, so a node of 64 MiB takes about 75.
