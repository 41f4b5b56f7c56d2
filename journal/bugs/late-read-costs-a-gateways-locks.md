# A late read cost a gateway's workers their locks and places (open)

**Found by** an independent test of the [bar for waiting writes](late-read-passes-a-queued-write.md), which caused it.

**How it showed.** Sixty direct clients each wrote 1 MB, with the leader on a link of 40 Mbit/s. A read of their records stalled its gateway for 16 s.
Holders there that released one lock lost their others. In another run a waiter's call ended with `ErrLost`.

**Cause.** Witnesses give no respite once a release has been missing for a lease. Waiters asked for none.

**Tried.** The commit "Keep locks and places while a gateway waits behind a late request" has witnesses give respites for as long as requests are barred, and waiters behind a gateway ask for them.
It passed the simulator's test. In its one run on real processes the holders kept their locks through a stall of 11 s, but a waiter still failed. It also leaves a lock held whose release cannot arrive, and had no wider testing, so the next commit took it out.

The bar stays, since without it reads pass a write unseen.

**Test.** `TestAReleaseBehindALateReadCostsNoLockAndNoPlace`, whose cases with a gateway are expected to fail.
