# An overloaded gateway costs locks

**Found by** our own runs of 25,000 clients.

**How it shows.** In the simulator a gateway gets three frames a second through for each of 20 busy clients, and holders lose their locks.

**Cause, in part.** A request that queued in the gateway had used up its lease there. Its caller got the grant with too little left for a respite to arrive.

**Fix, in part.** A carried grant with under half of its lease left waits for one more renewal.

**Test.** `TestBusyClientsThatAllHoldLocksOutlastAnOverloadedGateway` is still expected to fail.
