# A gateway could prolong a dead holder's lock

**Found by** an independent test of cheating gateways.

**How it showed.** A holder's only gateway forged unsigned renewals, saved up its pleas for respites, and handed them in after its death. With a lease of 5 s, the lock passed on after 13.9 s.

**Cause.** Unsigned frames renewed for `VouchedFor` after a signed one. A lease ran from its frame's arrival, and a respite from its plea's, whatever their age.

**Fix, for the pleas.** A respite runs from the latest time at which its plea can have been made. The plea names a certified batch, and says how long ago the worker sent a frame that is stamped by then.
The witness knows when it first saw that batch settled, and adds that span with 2% for the clocks. A later plea is also dated from the one before it. Both bounds are never too early, so the holder can rely on a respite as before.
The first run now passes the lock on after 5.2 s.

The simulator's checker measured a witness's silence from its answer. It now measures from when the plea left, which is what the holder counts from. The mutant that heeded a repeated plea no longer changes anything, and one that ignores a plea's age replaces it.

**Tests.** `TestAGatewayGainsNothingByKeepingPleasBack`, and `TestNoRespiteEndsBeforeItsHolderStopsCountingIt` for the dates.

**Cost.** 16 bytes in a plea, and up to 64 KiB of times in each shard of a witness.
Clocks that break the 1% rule also do harm sooner. Beyond 2% the error adds up for as long as a holder lives on respites, where its margin used to cover each respite afresh.
In the simulator, with a lease of 2 s, a holder whose clock was 3% slow still trusted its lock when that passed on after 153 s of respites. At 5% it took 53 s. With undated pleas both kept their locks.

**Fix, for the frames.** [No unsigned frame counts](gateway-locks-in-workers-name.md) any more. That left [true frames that were kept back](gateway-prolongs-dead-holder.md), of which one was worth most of a second lease.
Each frame already has its worker's monotonic clock, for audits. So a witness dates it by when it found an earlier frame, plus the span between the two with 2% for the clocks, and times the lease from then.

- A date goes back only to the last frame whose answer the worker had. Going back further would be tighter, but a slow clock's error would then add up for every live holder.
- A session that only waits is timed as before. It asks for no respite, so an overloaded gateway would cost it its place.

A delay that the live worker already had is still added to the lease. No witness can tell it from a long link without clocks that agree.

**Tests.** `TestAGatewaysForgedRenewalsKeepNoDeadHoldersLock`, `TestAGatewayGainsNothingByKeepingRenewalsBack`, and `TestNoDatedLeaseEndsBeforeItsHolderStopsCountingIt` for the dates.

**Cost.** No format changes. A holder whose frames are late, and that gets no respite, now expires when its own lease ends and not later.
