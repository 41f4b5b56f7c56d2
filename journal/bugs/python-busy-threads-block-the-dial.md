# `AsyncAgent` could not reach healthy agents while the program's threads were busy

**Found by** an independent test.

**How it showed.** With 40 tasks in `asyncio.to_thread`, a call that needed a new stream failed as silent.

**Cause.** Every dial looked its address up in the program's default executor.

**Fix.** An IP address needs no look-up. A name gets a thread of the package's own, which dials of that name share.

**Test.** `test_a_dial_needs_none_of_the_programs_threads`.

**Cost.** None.

**What remains.** Node looks names up in a pool that the program shares, and has no other call that asks the system's resolver. IP addresses do not use it.
