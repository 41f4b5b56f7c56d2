# A smaller witness ran out of memory before its shard was full

Found by an independent review of what the journal and the manual admitted.

**How it showed.** In the simulator, a witness with less memory than the others came to hold four times what it had room for.

**Cause.** A shard was full only when too few witnesses had room, and every witness replays every batch. One that is killed for its memory is killed again at each start, so the shard loses a fault that it could have survived.

**Fix.** A witness tells its peers when it is short of memory, and each of them then gives notice. The log's rule of f+1 notices is unchanged.
Disks still go by the majority, since other programs can fill one at any time, while a node's memory is the operator's choice.

**Cost.** One small witness now stops a shard's growth, until it is given more memory or stopped. While it is down, the shard can outgrow it.

**What failed.** A random run of the simulator then found a shard full, a second after every witness had room. Late copies of old statuses brought the shortage back, and one peer's word was now enough.
The seed passed on the next commits by chance, so it was traced on the one where it had failed. A witness now keeps each peer's newest word on room. `TestLateWordOfAShortageFillsNoShard` fails without that.

**No fix for a coordinator.** It is not trusted. If its word could make a shard full, the provider could refuse writes, and no claim would count that. It cannot lead without the whole shard either.

**Test.** `TestASmallerWitnessKeepsWithinItsRoom`. The older tests of a minority without room now limit its disks.
