# A short pause of the last shard stalled its fee account for much longer

**Found by** an independent test.

**How it showed.** At 3,000 payments a second, the last shard paused for 3 s. The fee account then passed 300 a second, and about 8,000 payments failed long after the shard was back. Bursts did the same with no fault.

**Cause.** While its home's answer was overdue, a job went as an acquire and a commit, so that a dead worker's pins would not depend on a silent home. Each of those held the account for two rounds, and all later posts queued behind them.

**Fix.** The job always posts. If its home is silent it sends only its open, and asks for its pins after the answer, as a new client does. That meets the old concern better, since it holds nothing meanwhile.

**Tests.** `TestAPaymentWaitsForASilentFeeAccountWithNothingHeld` and `TestAPostTakesNoPinWhileItsHomeIsKnownToBeSilent`. In the case that was found no payment fails.

**Not enough.** Only dropping the fallback also passes that case, but takes pins for a home that is known to be silent.

**Cost.** A job that begins in such a pause joins its lower shards' queues only after it, and takes one more round.
