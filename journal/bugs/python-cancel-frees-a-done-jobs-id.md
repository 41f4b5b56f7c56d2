# A cancelled Python task turned `mark_done` into a release

**Found by** an independent test.

**How it showed.** A job's `asyncio.timeout` passed while it sent a letter. Its ending was never sent, the block's exit released the id, and the next delivery acted again.

**Cause.** After a quiet 20 ms a write waits for a `Stamp`, and giving up withdrew every unsent call but a release.

**Fix.** `Call.insists` names the calls that are never withdrawn. When its caller gives up, such a call is written at once, without the `Stamp`, since the loop may be about to end. TypeScript's `call` with a signal has the same rule.

**Test.** `test/streams`, `test_an_ending_that_saves_an_id_is_sent_though_cancelled`.

**Cost.** None.

**What remains.** A task that is cancelled before its first step has never called the package.
