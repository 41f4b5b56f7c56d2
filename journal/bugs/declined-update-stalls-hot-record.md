# Declined `Update`s made a hot record 30 times slower

Found by an independent test of the Go client.

**How it showed.** 200 callers changed a record of 1,000 bytes by early commits, 3,100 times a second. If one function in ten returned an error, that fell to 90.

**Cause.** Large commits wait for credit, and small ones passed them. A declined job's empty commit so arrived before its predecessor's and was stale, and then so was every later one in the run.

**Fix.** An early commit queues behind any other that waits for credit.

**Test.** `TestAnUpdateThatWritesNothingDoesNotPassTheLargeCommitBeforeIt`.

**Cost.** On a thin link, a small early commit can wait behind a large one for another record.
