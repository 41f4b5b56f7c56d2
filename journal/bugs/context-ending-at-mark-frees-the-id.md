# A context that ended just as `MarkDone` began still freed the id

**Found by** two independent tests, one of them as cancel-races-mark-and-frees-id.

**How it showed.** Another goroutine cancelled the context within a microsecond of the call. `MarkDone` sent a release, and the job's repeat was granted.

**Cause.** [The earlier fix](mark-with-ended-context-frees-id.md) replaced a context that had ended. The check that drops a commit then asked the context a second time.

**Fix.** That check no longer looks at the context of a job that may have acted elsewhere. The context only bounds the wait.

**Test.** `TestAContextThatEndsAsAMarkBeginsDoesNotFreeTheID`, whose context ends between the two looks.

**Cost.** None.
