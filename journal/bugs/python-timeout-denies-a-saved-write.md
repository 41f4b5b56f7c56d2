# A Python write that timed out said `unavailable`, and was then sent

**Found by** an independent test.

**How it showed.** An `apply` on a new stream, in a busy event loop, raised `unavailable` and paid.

**Cause.** The timer picked the error from whether the call had been sent, but left it in the line. The caller's task withdrew it one turn of the loop later. The answer to `Hello` could come in between, and send it.

**Fix.** `Stream.expire` withdraws the call and picks its error in one step. Java got the same step, so a write that it never sent is no longer `UNKNOWN`. TypeScript had it. See [the stream's states](../stream-states.md).

**Test.** `test_a_write_that_times_out_as_its_stream_opens_is_not_sent`.

**Cost.** None.

**Not chosen.** Having the flush skip calls whose future is done also passes, but leaves two places that must agree.
