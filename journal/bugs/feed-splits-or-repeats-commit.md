# Feed splits or repeats commit (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** An altered client can make the change feed give its own commit across shards in parts, or twice to a reader that resumes inside it. It can hide no write.

**Cause.** No shard waits for another's proof before it writes its part. The test shows the parts, and not the repeat.

**Test.** `TestARoguesTransferComesWhole`, which is expected to fail. No fix has been tried since the review.
