# transfers-in-flight-kill-home-shard

**Found by** an independent review of the core. One client committed 370 transfers of 960 KiB while their pins' shard was down. Every witness of the healthy home shard then stopped with "a chunk is over the limit", at every start.

**Cause.** A snapshot joined a session and all its remembered commits into one chunk, and nothing bounded those commits.

**Fix.** The snapshot keeps the commits by reference, as it does parts, and writes one item at a step. The bytes are the same, so this needs no new rules, and a shard that was left in that state starts and saves again. Remembered commits are also bounded: see [altered-client-decide-has-no-quota](altered-client-decide-has-no-quota.md).

The largest item that remains is a session with its open requests. The limits on one session keep that under about 53 MiB, which a message holds.

**Test.** `TestNoChunkHoldsManyRememberedCommits`. Without the fix it sees one chunk of 12 MiB.

**Cost.** None. A snapshot no longer copies those commits.

Real nodes of d2bb209 were also brought down in this way, and then started with the fix on the same data. The shards served within 5 s, all 370 transfers were whole, and a backup succeeded.
