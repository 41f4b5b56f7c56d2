# Cut-off gateways keep holders waiting too long

**Found by** an independent test of gateways.

**How it showed.** Two gateways of three lost their links to the nodes, and 2 of 30 holders with a lease of 2 s lost their locks.

**Cause.** From reading the code: a cut-off gateway answers greetings for about 600 ms more, while the client doubles its pause. The wait for an unanswered greeting comes on top, and the sum passes 1.8 s of trust.

**Open.** No fix has been tried.

**Case.** [test/known/cut-off-gateways-cost-locks](../../test/known/cut-off-gateways-cost-locks)
