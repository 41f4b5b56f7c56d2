# A gateway can prolong a dead holder's lock

**Found by** an independent test of cheating gateways.

**How it showed.** A holder's only gateway forged unsigned renewals, saved up its pleas for respites, and handed them in after its death. With a lease of 5 s, the lock passed on after 13.9 s. That is within the limit that the manual admits.

**Cause.** Unsigned frames renew for `VouchedFor` after a signed one. A respite runs from the plea's arrival, whatever its age.

**Open.** No fix has been tried.

**Case.** [test/known/altered-gateway-keeps-dead-holders-lock](../../test/known/altered-gateway-keeps-dead-holders-lock)
