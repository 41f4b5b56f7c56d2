# A backlog of payments to a fee account deadlocked

**Found by** an independent test.

**How it showed.** 110,000 payments waited behind one holder of their payers. It released, and none was made until their 54 s had run out. The client's `Get` of an unrelated record timed out too.

**Cause.** Such a job opens its home in the highest shard before it waits in the lower ones, and an open counts as a ticket. With 100,000 open, the shard refused every post, and only a post ends an open. The locks were taken in the order of the shards, but the room was not. The model had no limits, so it could not show this.

**Fix.** A job passes a gate in its client before it takes anything. [Room for posts](../room-for-posts.md) has the design.

**Tests.** `TestWorkEndsWithLittleRoomAndASilentHome` in `models/posts` finds the deadlock in two steps without the rule. `TestPaymentsBeyondTheClientsRoomWaitWithNothingHeld` tests the gate. All 110,000 payments are now made.

**Cost.** A call at the gate has no place in any queue. A backlog of 16,384 holds up the client's other payments from that shard to a busy record, which before took 100,000.
