# Behind an agent, a pause of 0.6 of the lease cost a third of the locks

**Found by** an independent test.

**How it showed.** Pauses of 3 s with a lease of 5 s cost 33 of 100 locks, and no direct one.

**Cause.** The agent promises only what is left of its own lease, as little as 0.7 of it. The worker then let a third of that pass.

**Fix.** The Go worker renews when 0.7 of its hold is left. That is just when the agent renews its own lease, so the worker asks again a fiftieth later, and then ever more seldom. It always has about 0.68 in hand, as was measured of a direct client.

A session with twice the lease would also do, but a dead agent's locks would then last twice as long.

**Test.** `TestAGrantAlwaysHasOverTwoThirdsOfItsHoldLeft`.

**Cost.** Up to two renewals a second for a grant that is held for long, where there were 0.7.

**What is left.** The packages still renew after a third.
