# Large reads through a gateway hold up others' renewals

**Found by** an independent test of gateways.

**How it showed.** Four clients each read 33 MB twice through two gateways. Other clients lost five of eight locks with a lease of 2 s. The run took 60 s and 2,666 MB, against 2 s and 402 MB directly.

**Cause.** From reading the code: a reader mistakes a slow reply for a silent gateway and moves, which fetches another copy. Those requests do not count as bulky, and renewals queue behind the copies.

No reply of over 8 MiB could [leave a gateway at all](large-read-loops-through-gateways.md), so the readers went on until they were direct.

**Fix.** Each reply is sent once, and [other workers' replies pass it](large-reply-delays-gateway.md).

**Test.** `TestLargeRepliesCrossAGatewayOnceAndCostNoLock`. On three cores the first run now takes 3 s and 731 MB, and costs no lock and no read. One copy on each link would be 526 MB. In that run one reader still moved once.
