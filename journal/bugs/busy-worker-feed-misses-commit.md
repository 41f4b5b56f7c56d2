# A busy worker's feed skipped its first commits

**Found by** an independent test of the fix for [needless gaps](first-reader-gets-needless-gap.md), which made it common. No release had that fix.

**How it showed.** A Python program called `changes`, made a payment, computed for 0.3 s and then read the feed. The payment was missing in 11 runs of 20, with no error. If the program slept instead, it never was.

**Cause.** The wrappers told the agent [how long ago they had been called](wrapper-feed-starts-late.md), and an age leaves out the request's own journey. The first request had just moved to a thread of its own. Beside a busy thread, that waits 5 ms for the interpreter after each system call, so the start moved by tens of milliseconds.
The TypeScript wrapper had the same mistake, for a request that has to wait for a socket. A busy event loop alone did not show it.

**Fix.** The request also has the call's time of day, as `since_us`, which no delay moves. The agent takes the earlier of the two. It normally shares the worker's clock, but a test may fake that, and it may be set. So `Stamp` now gives the agent's time, and the wrapper moves its own into the range that this round trip allows.
`cursor` gives no time of day, since any moment during that call is right.

**Tests.** `test_changes_start_at_the_call_however_late_the_request_arrives`, also with a clock that is a day off each way, and a like one in TypeScript. The first case then missed none in 60 runs.

**Cost.** Two fields. If the two clocks differ, the start is only as exact as the round trip of `Stamp`.
