# A late read cost a gateway's workers their locks and places

**Found by** an independent test of the [bar for waiting writes](late-read-passes-a-queued-write.md), which caused it.

**How it showed.** Sixty direct clients each wrote 1 MB, with the leader on a link of 40 Mbit/s. A read of their records stalled its gateway for 16 s.
Holders there that released one lock lost their others, and a waiter's call ended with `ErrLost`. In the simulator a commit was lost too.

**Cause.** A direct session whose frames wait relays them, and the witnesses take that as a sign of life. A carried one has only its pleas.
Witnesses gave no respite once a release had been missing for a lease. Waiters asked for none, and a session whose commit had left stopped asking after a lease.

**Fix.** A witness does not hold a missing frame against a session while the next bundle of the gateway that brought its plea has waited there for over a second, nor for a lease after that (`hold/stall.go`).
A carried waiter or commit pleads for as long as its frames are unanswered, even after it has stopped trusting its lease. It claims that a release is missing, so a waiter that cannot hear keeps no grant once its gateway works.
The bar is unchanged, and so is the rule by which a respite counts.

| the case on real processes | runs | a holder lost a lock | the waiter lost its place |
|---|---|---|---|
| before | 15 | 7 | 13 |
| after | 12 | 0 | 0 |

Two runs before and four after ended in a [storm of epochs](thin-link-still-storms-epochs.md), in which calls ran into their deadline of 50 s. So few runs cannot show whether that has become likelier.

**What failed.** A first attempt excused every session while any write was listed. It was taken out because the waiter still failed on real processes.
This fix seemed to fail in the same way, until the load program was rebuilt: half of the change is in the client.

**Cost.** The gateway still stalls. Waiters send pleas in an outage or an overload, which [at first cost holders their locks](waiters-pleas-crowd-out-holders.md). A waiter that can send but not hear keeps its grant for one more respite.
A dishonest gateway that keeps its own bundles waiting, by a flood, can withhold a live worker's release for that long, unless the worker has another gateway.

**Tests.** `TestAReleaseBehindALateReadCostsNoLockAndNoPlace`, `TestOnlyAGatewayWhoseNextFrameWaitsIsStalled`, and those in `liar/stall_test.go`.
