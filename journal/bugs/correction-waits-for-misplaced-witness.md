# A wrong address cannot be corrected while its witness runs

**Found by** an independent test of the fixes to changes of members, before their release. A witness was moved, while it was down, to an address that its host lacked, and was then started. The order with the right address waited for ever: "w2 runs, but has not been reached".

**Cause.** Since [mistyped-moves-stop-the-cluster](mistyped-moves-stop-the-cluster.md), the move of a running node waits until it listens at its new address, which it learns from the order. Its peers heard this witness on the links that it had dialled. But they sent it the order on their own links, which led to the wrong address. Coordinators were spared, since witnesses answer them on the coordinator's link.

**Fix.** An order for a server that cannot be dialled goes back on that server's own link, as a hand-over already did. Counting such a witness as down would also have ended the wait, but would have let a second wrong address through.

**Test.** `TestAnOrderReachesAWitnessThatCannotBeDialled`.

**Cost.** None. The messages of grants and commits take the same links as before.
