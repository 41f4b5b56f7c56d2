# A revoked key's queued write ran, and its queued read was answered, at an agent that hung

**Found by** an independent test. The read is fixed. The write is [open](../../docs/known-issues.md#keys).

**How it showed.** A worker's call waited for a held record, through an honest agent. The agent was paused, `revoke` exited 0, and the holder let go. An `Apply` was then saved. A `Get` was given the holder's new value when the agent woke.

## The read

**Cause.** The agent asked whether a key was confirmed when it admitted a request, and before a commit, but not before an answer. On waking, the log's answer raced the witnesses' word on the key.

**Fix.** Every request's answer now passes one check, once it is at hand: that of a read, a peek, a grant, a write, a list, a watch or a page. If the key is confirmed then, `revoke` has not returned, so the key had the right to all of it. Otherwise the answer waits for the witnesses' word. A grant keeps its locks meanwhile, and its hold begins afterwards. An error that tells nothing of a record, as in an outage, goes at once and without its proof.

**Test.** `TestARevokedKeysQueuedRequestsGetNoValuesFromAnAgentThatHung`, in which an honest waiter also gets its lock. Its first form passed without the fix, since the witnesses' word won the race. It now pauses them while the agent wakes, and failed in two runs of three without the fix.

**Cost.** One reading of the monotonic clock for each answer on the network. An answer that waits takes a goroutine. A write whose deadline passes in that wait ends as unknown.

## The write

**Cause.** An `Apply` in one shard runs in the log under the agent's key, with no further step by the agent. Only the agent can withdraw it, and its session outlasts the 3.3 s that `revoke` waits.

**What was tried.** Each caller's `Apply` got the end of its key's confirmation as its `RunBy`, which the log enforces. That stopped the revoked key's write. But an honest write that had waited 6 s was no longer saved when the holder let go. The log cannot extend a `RunBy`, so the agent would have to queue the write again at least every 3 s, behind all later comers, and on a busy record it might never run. The trial was dropped.

Two more ways failed on paper. To take the locks and then commit would add a round to every write through an agent. And `revoke` could wait out the agents' leases, but a caller may ask for five minutes, and a renewal does not show that the agent has heard of the order.

**What may work.** An operation that moves the deadline of a waiting `Apply` and keeps its place. It changes the log's rules, the models and the workers' checks of proofs.

**Test.** The case of this name in `test/known` is expected to fail.
