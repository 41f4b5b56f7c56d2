# Waiters that give up together overrun the session's quota

**Found by** an independent test of the Go client.

**How it showed.** 1,000 `Acquire`s of 16 documents of 60 KB timed out together. The session was dropped, an unrelated lock was lost, and the documents were still locked 4 s later.

**Cause.** Each release grants all the values to the next waiter, whose own release follows. `waitsBefore` had counted them only once, and at 63 MiB `weigh` drops the session.

**Open.** No fix has been tried.

**Case.** [test/known/timed-out-waiters-drop-their-session](../../test/known/timed-out-waiters-drop-their-session)
