# A gateway that starts in an outage carries no pleas

**Found by** an independent test of gateways.

**How it showed.** With both coordinators down, two gateways were restarted in turn. All 12 holders, which had no direct route, lost their locks though every witness was up.

**Cause.** A gateway greets workers only after a frame of its own is certified. That cannot happen in an outage, so nobody attaches to it.

**Fix.** A plea that goes unanswered is followed by one [by every way](dead-gateway-hosts-cost-locks.md), and that page has the cost. A gateway passes pleas and respites for any worker, attached or not, and needs no session of its own for that.

**Test.** `TestAHolderKeepsItsLockWhileAnyRouteToTheWitnessesWorks`.
