# Void headers could push half of a fork out of a witness

Found by the work on [forks across a restart](fork-goes-unproved.md), which left it.

**How it showed.** A witness had one half of a fork from an epoch that had ended. After more void headers, from any coordinator, the other half gave no proof.

**Cause.** They shared a ring of 1,024 slots, in which the newer won. One header with a well chosen index was enough.

**Fix.** Each coordinator has room for the 16 epochs nearest the present. Each of those keeps the 2,049 headers nearest to where the log left that epoch, which covers every batch that could have been certified in it.
Arrival decides nothing, so a flood before the fork gains no more than one after it.

**Test.** `TestNoFloodOfVoidHeadersHidesAFork` in `accuse`.

**Cost.** A cheat can make the saved file 7 MB. With a flood it can still push out a half too far from the log ever to be certified. [One that is eight epochs old](flood-hides-half-a-fork.md) needed a further fix.
A witness that has restarted since an epoch, and holds no header of it, goes by the first that it is shown.
