# After a long wait, a worker held its lock beside its heir

**Found by** an independent test.

**How it showed.** A worker whose clock was 0.9% slow waited 100 s for a lock with a hold of 1 s, and was cut off. It believed in its grant for 0.7 s after another had it.

**Cause.** An `Acquire`'s `validMs` includes the wait, by the agent's clock. The margin is a tenth of the hold, however long the wait.

**Fix.** A grant that has waited for over a third of its promise is stale. The package renews it before the caller gets it, and believes only that answer. If that fails, the call queues again, as after a move.

**Test.** `test/streams`, `test_a_grant_is_renewed_before_use_after_a_long_wait`.

**Cost.** One round trip to the agent after a wait of about 2 s or more, with the default hold.

**Not chosen.** Comparing the wait with the hold, as first proposed. With a hold of a minute, the promise and its margin are those of the agent's lease of 5 s, and 1% of a minute is more than that margin.
