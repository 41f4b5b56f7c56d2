# A hung gateway is noticed too late in an outage

**Found by** an independent test of gateways.

**How it showed.** Six seconds into an outage of both coordinators, one gateway of two hung, and 7 of 24 holders lost locks with a lease of 2 s. With both hung, all 16 did at the default lease.

**Cause.** Greetings back off to 2.4 s in an outage, and only an unanswered greeting makes a gateway suspect. Pleas go through the carrier alone, and their silence is not counted.

**Fix.** A plea that goes unanswered is followed by one [by every way](dead-gateway-hosts-cost-locks.md), and that page has the cost. `stepSilentCarrier`, which moved a worker so that its pleas would get through, is gone.

**Test.** `TestAHolderKeepsItsLockWhileAnyRouteToTheWitnessesWorks`.
