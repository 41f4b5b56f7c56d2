# Holders go direct too late when all gateways vanish

**Found by** an independent test of gateways.

**How it showed.** Four gateways died without closing their links. All 12 holders lost their locks at the default lease, though the nodes were in reach.

**Cause.** A client goes direct only once every gateway is down. It tries two at a time, for 2 s a pair, which outlasts its 4.5 s of trust.

**Fix.** Keeping a lock no longer waits for the choice of a gateway. If a majority has not answered a plea by the time of the next, that one goes through every gateway, and to the witnesses themselves.
A respite has its witness's MAC, so it counts by whichever way it comes. No timer of the search was changed, since each is as long as it is to spare an overloaded cluster the handshakes.
In an outage whose pleas are answered, nobody dials anything. The extra links close within 4 s of work once frames are certified again.

A witness used to answer each plea once. Giving each copy its own time would not have done: the latest might arrive first, through a gateway that hears nothing back, and silence the rest.
So a witness now answers a copy too, and prolongs nothing for it. Its word is still true, since it gave a respite for a plea that was at least as late.

**Tests.** `TestAHolderKeepsItsLockWhileAnyRouteToTheWitnessesWorks` has seven faults, of which six lost locks before. The seventh, the loss of power, lost them only on real processes. `TestAHolderClosesTheLinksThatOnlyItsPleasNeeded` counts links.

**Cost.** A holder whose plea goes unanswered dials every gateway and witness. Its calls wait as long as before: 4.3 s with four dead machines.
