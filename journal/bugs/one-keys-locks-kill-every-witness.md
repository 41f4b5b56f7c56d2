# one-keys-locks-kill-every-witness

**Found** from the journal, and then shown on real nodes of 400 MiB. One reader's 700,000 shared locks killed every node, and again at each start.

**Cause.** A key could have a million tickets, whatever the nodes' memory.

**Fix, tests and cost** are those of [the allowance](large-reads-kill-every-witness.md). A ticket counts 512 bytes and its name. The same mistake was in the 250,000 sessions of each key, and the 131,072 idle names of each shard, which have pools too. The ledger's spare journals and part writers also shrink with the allowance.
