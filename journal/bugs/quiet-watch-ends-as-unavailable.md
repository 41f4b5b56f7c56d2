# Watches of quiet records ended with `ErrUnavailable` on a healthy cluster

**Found by** an independent test.

**How it showed.** A client watched a quiet account, and opened and closed another watch twice a second. After about 35 s the first said that the cluster did not answer.

**Cause.** A witness answers an empty poll a second after the list was last asked about, and an edit of the list counted as asking. So frequent edits kept the poll unanswered, and the client gave up on one witness after another.

**Fix.** An edit leaves the time alone while a poll waits.

**Test.** `TestEditsPutOffNoPollsAnswer`.

**Cost.** None.
