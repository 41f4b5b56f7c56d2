# A node that was moved to a wrong address cannot start

**Found by** an independent test of changes of members. A witness was moved to an address that its host lacked. After the owner's correction it still exited at every start, with "cannot assign requested address".

**Cause.** It had saved the mistyped file, and a failure to listen ended it before it could ask its peers for a later one.

**Fix.** Such a move now waits while the node runs ([mistyped-moves-stop-the-cluster](mistyped-moves-stop-the-cluster.md)). A node that was down can still be moved wrongly, so a moved node starts without its address, warns, and keeps trying.

**Test.** `TestARunningNodeIsReachedBeforeItMoves` and `TestOnlyAMovedNodeStartsWithoutItsAddress`. No test takes real processes through the second case.

**Cost.** For a node that has ever moved, a missing address is a warning and not an exit.
