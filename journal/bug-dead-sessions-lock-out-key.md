# A key's dead sessions shut its next worker out (open)

**Found by** the work on [bounds](bounds.md), which left it.

**Shown by** `TestAKeysDeadSessionsDoNotShutItOut`, in the simulator, with low limits. Four workers of one key die in turn. If their sessions are all that the key may have,
the fifth gets `ErrDenied`. If their tickets are, it waits for a free record until their leases end.

**Cause.** Limits are for each key, and the ledger cannot tell a dead session from a paused one. Tickets must stay for the lease, since their holder may trust them.
A session is kept for ten minutes, so that its frames cannot be replayed.

**No fix was built.** Not counting silent sessions' tickets would unbound a witness's memory. Forgetting sessions early needs a floor for each key, in checkpoints.
The third case of bounds.md, a fast clock that puts off the drop of unread parts, was not tried.
