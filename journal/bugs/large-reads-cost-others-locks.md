# Large reads through a gateway hold up others' renewals

**Found by** an independent test of gateways.

**How it showed.** Four clients each read 33 MB twice through two gateways. Other clients lost five of eight locks with a lease of 2 s. The run took 60 s and 2,666 MB, against 2 s and 402 MB directly.

**Cause.** From reading the code: a reader mistakes a slow reply for a silent gateway and moves, which fetches another copy. Those requests do not count as bulky, and renewals queue behind the copies.

**Open.** No fix has been tried.

**Case.** [test/known/large-reads-cost-others-locks](../../test/known/large-reads-cost-others-locks)
