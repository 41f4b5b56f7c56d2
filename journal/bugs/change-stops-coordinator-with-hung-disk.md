# Any change stops a coordinator whose disk hangs

**Found by** an independent test of changes of members. The only live coordinator served with a hung disk. A change of the tolerance stopped it, since it could not save the hand-over.

The change now waits, and says why. [change-counts-on-hung-witness](change-counts-on-hung-witness.md) has the cause, the fix, the test and the cost.
