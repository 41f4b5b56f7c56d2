# An `Apply` can write after its 54 s

**Found by** an independent test of jobs.

**How it showed.** An `Apply` was made while the only coordinator was paused. It entered its first batch 65 s later, paid and returned nil. The answer is true, and the manual admits the exception, but a caller who relied on the bound could pay twice.

**Cause.** The 54 s are measured in the log's age, to which an outage adds a second at most. The withdrawal arrives behind the request.

**Open.** These were dropped on paper:

- *Refuse an `Apply` whose cite is 54 s older than the batch's date.* The cite has only the log's time, which one slow signer can hold back for good, while the date is the witnesses' middle time. Every `Apply` would then be late.
- *Let the leader say which cites are stale.* It could then refuse one client's writes at will, and leave no evidence.
- *Withdraw the frame in the client.* It is signed and already in the paused leader's socket, and later frames are chained to it.

What might work is a deadline in the witnesses' time of day, which the client signs and the witnesses check as they do a credential's expiry. That changes the format of a plan, and makes every `Apply` depend on their clocks. It has not been built.

One part is fixed: [apply-waits-for-its-other-ids](apply-waits-for-its-other-ids.md).

**Case.** [test/known/apply-runs-after-54-s](../../test/known/apply-runs-after-54-s)
