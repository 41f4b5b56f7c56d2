# A gateway can prolong a dead holder's lock

**Found by** an independent test of cheating gateways.

**How it showed.** A holder's only gateway forged unsigned renewals, saved up its pleas for respites, and handed them in after its death. With a lease of 5 s, the lock passed on after 13.9 s. That is within the limit that the manual admits.

**Cause.** Unsigned frames renew for `VouchedFor` after a signed one. A respite runs from the plea's arrival, whatever its age.

**Fix, for the pleas.** A respite runs from the latest time at which its plea can have been made. The plea names a certified batch, and says how long ago the worker sent a frame that is stamped by then.
The witness knows when it first saw that batch settled, and adds that span with 2% for the clocks. A later plea is also dated from the one before it. Both bounds are never too early, so the holder can rely on a respite as before.
The first run now passes the lock on after 5.2 s.

The simulator's checker measured a witness's silence from its answer. It now measures from when the plea left, which is what the holder counts from. The mutant that heeded a repeated plea no longer changes anything, and one that ignores a plea's age replaces it.

**Tests.** `TestAGatewayGainsNothingByKeepingPleasBack`, and `TestNoRespiteEndsBeforeItsHolderStopsCountingIt` for the dates.

**Cost.** 16 bytes in a plea, and up to 64 KiB of times in each shard of a witness.
Clocks that break the 1% rule also do harm sooner. Beyond 2% the error adds up for as long as a holder lives on respites, where its margin used to cover each respite afresh.
In the simulator, with a lease of 2 s, a holder whose clock was 3% slow still trusted its lock when that passed on after 153 s of respites. At 5% it took 53 s. With undated pleas both kept their locks.

**Open, for the frames.** Forged unsigned renewals still add up to a lease or 10 s, as `TestAGatewaysForgedRenewalsKeepNoDeadHoldersLock` shows, and [a signed frame that was kept back](gateway-prolongs-dead-holder.md) adds more.
No witness can tell a forged unsigned frame from a true one, so the cure is that only signed frames renew. That needs new rules, and a signature each second from every busy client in place of one in three. It has not been tried.
