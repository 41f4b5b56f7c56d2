# Key copy delays writes (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** With a copy of a worker's key, a leader can put that worker's writes back by hundreds of rounds.

**Cause.** A key's sessions take turns to be offered, and a write holds no batch until its turn comes. Meanwhile it only [bars the requests for its records](late-read-passes-a-queued-write.md) that were sent over a second later.

**Test.** `TestACopyOfAKeyPutsNoWriteBack`, which is expected to fail. No fix has been tried since the review.
