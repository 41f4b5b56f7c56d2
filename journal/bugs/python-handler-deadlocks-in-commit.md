# A Python signal handler that ended the grant during its commit hung for good

Found by an independent test of the wrappers.

**How it showed.** A watchdog's SIGALRM handler called `mark_failed` while the main thread was in a slow `commit`. The worker never returned.

**Cause.** The handler runs on the thread that it interrupts, and waited for a lock which that thread held.

**Fix.** The lock is reentrant, and a save that finds its own thread inside another raises `unknown`. A reentrant lock alone would not do: a handler could commit just after the interrupted call's checks, which would then report that nothing was written.

**Test.** `test_a_signal_handler_that_ends_the_grant_during_its_commit_does_not_hang`.

**Cost.** None.
