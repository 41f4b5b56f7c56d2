# Python and TypeScript on the stream

**Problem.** Each call was an HTTP request on a connection of its own. Eight Python processes got 1,300 grants a second from one agent, and each grant also had two threads and a `Watch`.
Since every waiting call took an open file, both packages had grown a scheduler for files. It was patched five times and [still had a hole](bugs/waiting-reads-starve-a-job.md).
A prototype with a stream and no safeguards got 176,000 from eight Python processes, and 208,000 from six of Node. The target was 150,000 with every safeguard.

## Decisions

| question | chosen | not chosen, and why |
|---|---|---|
| How Python has many calls under way | `AsyncAgent`, for asyncio. | Futures from the blocking client would need a thread for each running job, or callbacks. |
| How two clients share each call's logic | It is written as coroutines. The blocking client's never suspend, so one `send(None)` runs them. | Two copies of `update` would drift apart. Running the blocking client's jobs on the loop's thread would lose their signal handlers and thread-locals. |
| Who does a blocking call's I/O | One event loop in its own thread. The caller only hands over and waits. | Writing from the caller's thread saves a switch. But a signal handler can raise in the middle of a message, which would now break every other call. |
| Whose a stream is | The process's, for each address. In asyncio, the loop's. | One for each `Agent` leaks in programs that make one for each request, which was free before. `close()` would not help those. |
| Where requests are checked | In the package, which refuses what the agent's JSON refused. | The stream has no field names, so a misspelt condition would be dropped. A message over 8 MiB would end all grants. |
| Whether `call` stays JSON | Yes, and every other method goes through it. | Going round it saves a few µs a grant. But tests, and programs, put faults and logging in by overriding it. |
| Calls beyond the agent's limit | The agent refuses them, and `update` retries. | Queueing them in the worker brings back the holder that waits behind its own waiters. |

**A stream that has been idle may be dead without showing it.** A new connection for each call used to find that out before the write left. Without that, each restart of an agent would turn the next write of a blocked Node worker into `unknown`.
So after 20 ms of quiet, a `Stamp` goes ahead of a write. That costs an idle worker the round trip that its connect used to cost, and a busy one nothing. Reads and unsent writes simply move to the next stream.

**Three traps in Python.**
- A `StopIteration` that leaves a coroutine becomes a `RuntimeError`. Jobs' errors must pass as they are, so the blocking client takes it out again.
- A forked child shares its parent's epoll, and closing the inherited loop would unregister the parent's sockets. The loop uses `poll`.
- An `async def` reads its arguments only when it is awaited, which is [an old bug](bugs/typescript-reads-arguments-late.md) in a new place. `AsyncAgent`'s methods are plain functions that copy first.

**Not cured:** a child that C code forks still keeps a dead parent's locks for `hold_ms` over TCP. It has the stream open, and the agent cannot tell that from a paused worker.

## Tests that changed

| test | change |
|---|---|
| A refused `Watch` is opened again | There is no `Watch`. Successors lose or refuse the first `Renew`. |
| Two Python tests and one in TypeScript that built a `Turn` | The class is gone. TypeScript's now queues 50,000 real reads under the same limit. Its test of `noWait` behind a waiter stays. |
| A write is unknown only once it has left | A server that never greets now gives `unavailable`. The `unknown` case is a relay that hangs up at the write. |
| Two tests of a write that is sent again, with a mock HTTP server | One test with a real agent behind a relay, which counts the writes. |
| A child keeps none of its parent's sockets | It ignores the event loop's own pair, which leads nowhere. |
| Waiters keep their order, in TypeScript | Stricter: exactly, where 32 places were allowed. |
