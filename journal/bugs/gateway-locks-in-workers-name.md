# A gateway could take a lock in a worker's name

Found by an independent comparison of each release's promises. Until 0.4.0, only its client could act in a session. The manual had accepted the breach as a limit.

**How it shows.** In the simulator, an altered gateway adds a request for another record to a paused worker's session. A direct client then waits for that record, which no worker asked for. It has not been run on real processes.

**Cause.** A frame that only asked for locks [needed no signature](../unsigned-frames.md) behind a gateway, so a witness could not tell who had made it.

**Fix.** A worker signs every frame, and rules 4 skip any other. The client's secrets and its search for a forger are gone. The ledger keeps latches only to replay rules 3.

A MAC for each witness would be cheaper, but a replay cannot check one, and witnesses could disagree about a frame. A chain of hashes shows that the worker has spoken, but not what it said.

**Tests.** `TestAGatewayTakesNoLockInAWorkersName` and `TestNoUnsignedFrameRunsOnceTheRulesHaveRisen`. The test of each forgery used to expect that the worker loses its session and reports the gateway. It now demands that the worker keeps its session and its lock.
Eight mutants of the old safeguards no longer change anything, and one that runs an unsigned frame replaces them.

**Cost.** A signature on each frame, to make, carry and check. With 400 clients, two gateways and the cluster on three cores of a busy host, three alternating runs served 2,784, 2,790 and 3,148 grants a second before, and 2,446, 2,763 and 2,528 after.
Separate machines were not measured, and there signatures once took 58% of the leader's time. Nobody reports a gateway for an unsigned frame, which now has no effect.
The longer frames made two tests of overload lose locks, by [a bug that was there before](overloaded-gateway-costs-locks.md).
