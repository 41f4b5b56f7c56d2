# A revocation and a change at once leave no coordinator

**Found by** an independent test of changes of members. One command removed c1 while another revoked c0. Both succeeded, and the cluster was down.

**Cause.** The revocation named c1 as its successor before the hand-over, and was stamped after it. The shard asked only whether c1 was revoked.

**Fix.** Under rules 4, `ListedSuccessors`, a coordinator's successor counts only if the batch's file lists it. The first file is left out, since nodes may hold different versions of it.
A client's revocation is left out too, or an operator with a newer file could not revoke in a shard that lags.
For the opposite order, a witness checks the order's coordinators once more as it signs its view change.

**Test.** `TestASuccessorThatHasBeenRemovedDoesNotCount`, which also shows the old answer under rules 3. The second check closes a window of one turn that we found by reading, and has no test.

**Cost.** One feature of rules 4.
