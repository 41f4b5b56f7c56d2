# Cut-off gateways keep holders waiting too long

**Found by** an independent test of gateways.

**How it showed.** Two gateways of three lost their links to the nodes, and 2 of 30 holders with a lease of 2 s lost their locks.

**Cause.** From reading the code: a cut-off gateway answers greetings for about 600 ms more, while the client doubles its pause. The wait for an unanswered greeting comes on top, and the sum passes 1.8 s of trust.

**Fix.** A plea that goes unanswered is followed by one [by every way](dead-gateway-hosts-cost-locks.md), and that page has the cost.

**Test.** `TestAHolderKeepsItsLockWhileAnyRouteToTheWitnessesWorks`.

**What is left.** With a lease of 2 s, the new links have 600 ms in which to open and bring a respite. With 90 holders, three runs lost no lock. Two others lost 8 and 28, while four such clusters shared three cores.
A build that noted each holder's steps showed why. About 30 holders each dial every witness and gateway at once, and their plea leaves on time whatever the load. The answer does not:

| two cores, and beside the cluster | the plea leaves, median ms into the lease | the lock is safe: median, last | locks lost |
|---|---|---|---|
| no other load, in two runs | 1,202; 1,208 | 1,228, 1,268; 1,249, 1,473 | 0 |
| two busy loops | 1,210 | 1,273, 1,898 | 1 |
| four | 1,231 | 1,690, 3,259 | 30 |

Trust ends at 1,800. So no timer is late, and a machine that cannot open those links in 600 ms needs a longer lease.
