# A client that reached only a minority of witnesses kept its locks

Found by an independent test of leases.

**How it showed.** An agent was cut off from the coordinators and from all witnesses but one. It lost its grant and never heard of another, yet the records stayed locked for as long as the cut lasted.

**Cause.** A session that hears no answer for a lease makes further frames only if the log has moved, and one witness's word was enough for that. The witness offered each empty frame to the leader, which renewed the lease.

**Fix.** It takes the word of f+1 witnesses, or of one while the leader is heard too. Only those could deliver an answer.

**Test.** `TestAClientThatReachesOnlyAMinorityLosesItsLocksAndPlaces`.

**Cost.** Such a client's waiting requests now lose their places, as when it is cut off from all.
