# Small writes wait behind large ones on a long path (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** After the round trip grew to 200 ms, a small write beside writes of 1 MB took 1.3 to 1.7 s in three runs. It took 1.1 s if the path was that long from the start, and 0.4 s with no large writes either.

**Cause.** So most of the wait comes from the large writes, and not from [the change of path](longer-path-storms-epochs.md). We take it to be the round trips that TCP needs for a large batch. No fix was tried.

**Test.** [longer-path-still-stalls](../../test/known/longer-path-still-stalls), which is expected to fail.
