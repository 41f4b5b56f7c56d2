# A peek waits for a holder if its own client has that record's waiters

**Found by** an independent test.

**How it showed.** One client had 5,000 jobs waiting for a held record of 4 KiB. Its peeks returned only after the release.

**Cause.** A peek was refused wherever a `Get` is. A session's limit counts the value that each of its waiters will be sent, and only the holder can end that wait.

**Fix.** From rules 6 a peek is refused for replies that its session or its key has yet to read, and no longer for their tickets or their waiters' values. That changes a batch's result, so rules 5 stay as they were.

**Test.** `TestAPeekOrAFreeRecordIsNotRefusedForItsSessionsWaiters`. `TestASessionThatReadsNoSightsIsRefusedMore` shows that the bound on memory stands.

**Cost.** A session can have 16 MiB of unread peeks beside its waiters. A grant that then finds no room is put off, as any other is.

**Left.** A key whose waiters take twice its share of the witnesses' memory has its peeks refused too, like all its requests.
