# An `Apply` can write after its 54 s

**Found by** an independent test of jobs.

**How it showed.** An `Apply` was made while the only coordinator was paused. It entered its first batch 65 s later, paid and returned nil. The answer is true, and the manual admits the exception, but a caller who relied on the bound could pay twice.

**Cause.** The 54 s are measured in the log's age, to which an outage adds a second at most. The withdrawal arrives behind the request.

**Fix.** Under rules 4 an `Apply` carries a deadline in the witnesses' time of day, and so does the commit that decides one across shards. The shard answers late once the log's time or the batch's date has reached it, also if the `Apply` has waited in a queue.
The witnesses check both answers as they do a credential's expiry. So they do not store the batch of a leader that wakes with an old time, and its epoch ends.

The client takes the later of its own corrected clock and the latest signer of its last certificate. One that is refused before its time is up sends the `Apply` again, unless it had queued.

**Cost.** Each `Apply` is 8 bytes longer, and the witnesses check the date of every batch that has one. If most of their clocks step forward, an epoch can end, and a waiting `Apply` can be refused early. It then writes nothing.
The first `Apply` of a client whose clock is 54 s slow takes a second round. A batch that was made in time has 3 s to reach them. A fast clock lengthens the limit by its lead, but only in an outage, since the client still withdraws the call.

These were dropped on paper:

- *Refuse an `Apply` whose cite is 54 s older than the batch's date.* The cite has only the log's time, which one slow signer can hold back for good, while the date is the witnesses' middle time. Every `Apply` would then be late.
- *Let the leader say which cites are stale.* It could then refuse one client's writes at will, and leave no evidence.
- *Withdraw the frame in the client.* It is signed and already in the paused leader's socket, and later frames are chained to it.

A write that is already in a batch is [beyond a fix](sent-apply-runs-after-outage.md). Another part was [apply-waits-for-its-other-ids](apply-waits-for-its-other-ids.md).

**Tests.** "An Apply sent to a paused leader" in `TestCallsEndAlikeWithinAndAcrossShards`, and `TestAWaitingApplyKeepsItsDeadline`.

**The agent's `Apply` and the commands carry no deadline,** and that breaks no promise. They [wait for as long as their caller](waiters-give-up.md), so the 54 s were never theirs. A caller that gives up after its changes were sent is told that the outcome is unknown, as in Go, and can call the job off.
