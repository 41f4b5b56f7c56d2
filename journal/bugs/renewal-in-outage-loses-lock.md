# A certificate that is renewed in time, but in an outage, costs the lock

**Found by** an independent test of permissions. The coordinators were paused for 9 s, the renewal came 5 s before the expiry, and `run` lost its lock.

**Cause.** The first batch after the outage barred the session, for its ticket or for an empty frame, before its `Renew` had run.

**Fix.** Under rules 4 (`RenewalsKeepLocks`), a batch runs the `Renew`s of expiring sessions first. An expired session that only holds locks is barred at its next operation, and not by its empty frames, which renew no lease. So it gains nothing by the delay. A first version spared only empty frames dated before the expiry, and failed in the simulator: in an outage a session makes empty frames, and keeps its operations back.

That still barred a session which had a waiting request at the expiry, or whose operation reached the log in an earlier batch than its `Renew`. So the exceptions gave way to one rule: an expired session is not barred while it has any request. Its waiting requests, new requests and commits are answered "expired", and its cites still count. A client that has a newer certificate sends those again.

**Test.** `TestARenewalThatAnOutageHasKeptBackKeepsTheLock`, `TestARenewalDuringAnOutageKeepsTheLock`, `TestARenewalDuringAnOutageKeepsABusyClientsLock`. `TestAnExpiredSessionIsBarredForGood` now expects "expired" for the commit, and the bar once the lock is released.

**Cost.** One more look at each frame's session of a batch. An idle holder that is not renewed learns of the expiry at its next call, or as its lease ends. A request that waited through the expiry goes to the back of its queue.
