# Java's `Agent.close` freed locks before it told their holders

**Found by** an independent test.

**How it showed.** One thread closed the client while another worked under a grant. The next worker had the lock while `isLost()` was still false, for as long as the release's answer took.

**Cause.** A grant learned of a release only from its answer, unless the grant itself had sent it.

**Fix.** The stream ends the hold for its holder whenever it takes a `Release`, whoever asks. Python and TypeScript had the same fault on another path: they release a grant whose commit has failed without a proof, and `lost` stayed unset until the answer. `close` also sends an ending that waits for a `Stamp` before the release, and waits for its answer.

**Test.** `testClosingTellsAHolderFirstAndSendsAnEndingThatWaits`; `test/streams`, `test_a_holder_is_told_before_its_release_is_sent`.

**Cost.** None.
