# Two mistyped moves stop the cluster

**Found by** an independent test of changes of members. Two orders each moved one of three witnesses to an address that its host lacked. Both took effect. After a rolling restart nothing was served, and no order could undo it.

**Cause.** Nobody tried a new address. Links to the old one outlived the change, so the first witness still counted as ready for the second order.

**Fix.** A running node listens at the order's address as soon as it has the order, and a witness asks for the stop only once it has shaken hands with that node's key there. This covers coordinators too.
A link to an old address breaks at the crossing, so a node that was moved unseen does not count later. A node that is down can still be moved, since a move to another host needs that.

Switching the links to the new address before the stop would need no probe. We rejected it, because a wrong address would then cut a witness off for as long as the order waits.

**Test.** `TestARunningNodeIsReachedBeforeItMoves`.

**Cost.** A move of a running node begins up to 2 s later, and the witnesses must be able to reach a coordinator that moves.
