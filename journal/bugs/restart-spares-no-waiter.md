# A restart of the witnesses gave a waiter no time to rejoin

**Found by** an independent test of the record of a crowd.

**How it showed.** All witnesses were restarted. A waiter with a lease of 1 s was back 1.2 s after service, and had lost its place. After a pause of the witnesses it kept it.

**Cause.** The 2 s that follow an outage went to the timers that existed, and a new process makes its timers later.

**Fix.** A silence that a new process finds in its ledger must last 2 s. What its peers have counted is part of that, so rolling restarts do not stretch it further.

**Test.** `TestARestartOfAllWitnessesCostsNoWaiterItsPlace`, which failed before.

**Cost.** After a restart, a dead holder with a lease under 2 s can keep its locks for 2 s.
