# A busy client that heard nothing kept a lock for minutes

Found by an independent test that followed up leads in the clients.

**How it showed.** A client whose proxy passed nothing back was granted a record, and kept it for 132 s with a lease of 5.

**Cause.** Renewals stop once frames have been unanswered for a lease. New writes did not, up to 64 of them, and every frame renews the lease.

**Fix.** One condition stops both.

**Test.** `TestABusyClientThatHearsNothingLosesItsLocks` in the simulator, which failed before.

**Cost.** None. Writes that are called late in an outage now stay in the client, where their outcome is known.
