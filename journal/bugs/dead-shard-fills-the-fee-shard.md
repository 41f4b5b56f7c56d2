# Payments that waited for a dead shard stopped calls to a healthy one

**Found by** an independent test.

**How it showed.** Shard 0 hung, and a client went on paying 5,000 times a second from there to a fee account in shard 1. After 10 s, on witnesses of 256 MiB, no client of that key could read anything in shard 1.

**Cause.** Each payment had opened its home in shard 1, and kept it open while its pin waited. Opens used up the key's allowance, even the part that is kept for small requests.

**Fix.** Once 256 jobs have passed a [gate](../room-for-posts.md), no more do while one of their lower shards is silent.

**Test.** `TestFewPaymentsTakeRoomWhileTheirPayersShardIsSilent`.

**Not enough.** The gate's size alone passes the case that was found. But four such clients of one key would fill the shard as before.

**Cost.** In a deep backlog, new calls wait up to 10 ms longer than the shard's silence.
