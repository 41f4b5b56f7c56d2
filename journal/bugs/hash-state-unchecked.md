# The fast hash relied on Go's layout of SHA-256's state, unchecked

**Found by** a review of the code. It has not gone wrong.

**Cause.** `sig.Sum` and `sig.Hasher` pad a message themselves, and read the hash from the library's marshalled state. Go promises that a later release can load that state, but not where the words lie in it.
A test would notice a move, but somebody who only builds with a new Go runs no test. That program would sign wrong hashes, and find fault with honest nodes.

**Fix.** The package hashes the empty message in both ways when a program starts, and refuses to start if they differ. A fallback to the slow way would be code that nothing ever runs.

**Test.** `TestTheCheckAtTheStartNoticesAMovedState` shows that the check passes at one offset only.
