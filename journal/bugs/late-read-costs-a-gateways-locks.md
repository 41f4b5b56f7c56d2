# A late read cost a gateway's workers their locks and places

**Found by** an independent test of the [bar for waiting writes](late-read-passes-a-queued-write.md), which caused it.

**How it showed.** Sixty direct clients each wrote 1 MB, with the leader on a link of 40 Mbit/s. A read of their records stalled its gateway for 16 s.
Holders there that released one lock lost their others. In another run a waiter's call ended with `ErrLost`.

**Cause.** Witnesses give no respite once a release has been missing for a lease. Waiters asked for none.

**Fix.** A witness goes on giving respites until a lease after the majority's horizon was last in the past. A waiter behind a gateway asks for them too, and is refused like a holder whose release is missing.

**Cost.** While writes wait for over a second, a release that cannot arrive leaves its lock held. Waiters send more pleas in an overload. The gateway still stalls.

**Test.** `TestAReleaseBehindALateReadCostsNoLockAndNoPlace`.
