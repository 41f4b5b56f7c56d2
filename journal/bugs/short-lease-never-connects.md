# A client with a short lease never connected over a very long link

Found by reading.

**How it showed.** Over a round trip of 1.1 s, `run --lease 3s` worked, and with 2.5 s or less every dial timed out.

**Cause.** A holder gives a link up after 0.4 leases of silence, and at least a second. The kernel applied that to the first packet too, before it knew the round trip.

**Fix.** The limit is set once the link is made.

**Test.** `TestAShortLeaseConnectsOverASlowLinkAndStillDropsADeadOne`. At first it passed without the fix, since loopback answers a repeated SYN before the limit is checked. It now also times a dial that gets no answer. Over that link, leases of 2 and 2.5 s now work.

**Cost.** With such a lease, a dial to a dead address takes 2 s to fail, and not 1. The kernel tries again after a second meanwhile.
