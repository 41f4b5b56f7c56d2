# Redelivered jobs overrun the session's quota

**Found by** an independent test of the Go client.

**How it showed.** 400 finished jobs, each on 16 documents of 60 KB, were delivered again. Each rightly got `ErrAlreadyCommitted`, but the session was dropped and an unrelated lock was lost. It depends on timing, and now takes 1,500 jobs.

**Cause.** An `Acquire` with a spent id still joins its queues, and then gives up. Many releases come together, and each grants all the values to the next waiter, as in [timed-out-waiters-drop-their-session](timed-out-waiters-drop-their-session.md).

**Fix.** A waiter whose grant finds no room is asked again. See [timed-out-waiters-drop-their-session](timed-out-waiters-drop-their-session.md).

**Test.** `TestAQueueThatPassesAtOnceCostsItsClientNoLock`.
