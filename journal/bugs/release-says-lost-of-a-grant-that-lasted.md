# A timely `Release` gave `ErrLost`

Found by an independent test of the Go client.

**How it showed.** A holder released with 4.4 s of its grant left. The answer took 6 s, and said that the grant had not lasted, so finished work would be done again.

**Cause.** The result went by whether the lease ran out before the answer, and not before the call.

**Fix.** The session notes whether the grant still lasted in the turn that takes the release, where it reads the clock anyway. Reading it in `Release` would cost each call a system call.

**Test.** `TestAReleaseInTimeIsNotLostForItsSlowAnswer` in the simulator, which failed before.

**Cost.** None.
