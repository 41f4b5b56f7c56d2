# The audit counted a call that timed out twice

Found by two independent tests of the audit.

**How it showed.** Calls gave up in a stall. The audit counted each as a late write, and most again as a late release that nobody had called.

**Cause.** The client releases the tickets of a call that gives up, and that looked like any release.

**Fix.** It marks the release of a request that was never granted as a later round of its call, which an audit does not count.

**Test.** `TestTheReleaseOfARequestThatGaveUpIsNoCallOfItsOwn` in the simulator, which failed before.

**Cost.** A few bytes in such a frame. Clients of the last release mark no round, so the audit [works theirs out](audit-counts-old-clients-by-round.md).
