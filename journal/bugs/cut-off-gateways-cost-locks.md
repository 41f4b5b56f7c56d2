# Cut-off gateways keep holders waiting too long

**Found by** an independent test of gateways.

**How it showed.** Two gateways of three lost their links to the nodes, and 2 of 30 holders with a lease of 2 s lost their locks.

**Cause.** From reading the code: a cut-off gateway answers greetings for about 600 ms more, while the client doubles its pause. The wait for an unanswered greeting comes on top, and the sum passes 1.8 s of trust.

**Fix.** A plea that goes unanswered is followed by one [by every way](dead-gateway-hosts-cost-locks.md), and that page has the cost.

**Test.** `TestAHolderKeepsItsLockWhileAnyRouteToTheWitnessesWorks`.

**What is left.** With a lease of 2 s, the new links have 600 ms in which to open and bring a respite. With 90 holders, three runs lost no lock. Two others lost 8 and 28, while four such clusters shared three cores.
Slow handshakes are the likely cause, which was not confirmed.
