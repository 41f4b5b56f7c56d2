# A job that never ran was told `ErrAlreadyCommitted`

Found by an independent test of the Go client.

**How it showed.** Jobs shared an errgroup's context. One ended with `ErrAlreadyCommitted`, and every other call then returned that same error, so good payments were taken for done.

**Cause.** A call whose context had ended returned `context.Cause`, and a cause can be any error, one of ours included.

**Fix.** One function makes the error of an ended context for every call. It always matches `ctx.Err()`. It wraps the cause too, unless that matches one of the package's errors: then it is only text.
Giving every cause as text would be simpler, but programs that test for their own cause would break. The agent had relied on the old way for its stopping, and now has an error of its own.

**Test.** `TestAnotherJobsErrorIsNeverACallsOwn`, for six calls and four causes. It failed before.

**Cost.** None.
