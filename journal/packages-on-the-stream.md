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

## Speed: the target was missed

On 32 virtual cores, with the cluster and one agent on the same machine, 500,000 accounts of 128 bytes, nine reads to one transfer, and 5 s flat out. No balance was wrong.
Cells are thousands of grants a second, and in brackets the cores that the host took. Only those with 0.5 or less compare anything.

| workers | run 1 | run 2 | run 3 | their µs a grant, in the quietest |
|---|---|---|---|---|
| Python, 8 processes of 300 tasks | 31 (5.8) | 61 (0.5) | 41 (4.7) | 96 |
| Python, 12 processes | 45 (6.4) | 69 (1.1) | 54 (4.2) | 102 |
| Python, 8 processes of 64 blocking threads, only reads of empty records, 3 s | 9 (7.5) | 14 (0.7) | 11 (4.0) | |
| Node, 6 processes of 400 tasks | 52 (2.7) | 69 (0.2) | 60 (1.8) | 59 |
| Node, 8 processes | 55 (2.9) | 57 (2.5) | 61 (1.5) | 69 |
| Python that checks its proofs, 8 of 100 tasks, 50,000 accounts, 3 s | 14 (2.2) | 17 (0) | 15 (2.2) | 401 |
| Node, likewise | 11 (1.0) | 10 (1.0) | 12 (0.5) | 769 |

The tasks of one process shared their certificates' verdicts, and nothing else. The floor's p99 at 120,000 was 22, 28 and 9 ms.

**The wrong guess** was that the safeguards would add 10 µs to the prototype's 25 and 16. With them a grant costs about four times as much, and the profile is flat: in Python no function has over 6%.
The prototype had no task, future, grant object or checked request for each call. At 96 µs, 150,000 grants need 15 cores of Python, and at 59 µs nine of Node. No run had that many.

**The benchmark also had a fault.** Its hottest account had 0.5% of the picks, where Zipf's law gives 0.2%. A transfer's p99 was over a second, and that queue's drain counted in the time.
So the workers were idle for about a third of it. That is mended, and the mended one has not been run on a quiet machine.

Two changes came after those runs. They were measured in turns against a stand-in that answers at once, on a crowded machine:

| change | µs a grant before | after |
|---|---|---|
| TypeScript: no search for inherited fields in a literal, no spreads, a class for the reply, shorter names of grants | 41, 47, 46 | 33, 35, 28 |
| Python: no records for a release, and fewer `getpid` calls | 35, 45, 58 | 32, 42, 46 |

Turning Python's collector off gained nothing that showed (73 against 68 µs), nor did a larger young generation in Node.
The next step would be a call for many grants at once, so that one task and one future serve hundreds.

## Agents on the network

| question | chosen | why |
|---|---|---|
| How TypeScript gets the verifier | It is a second package, which is loaded when such agents are named. | Workers with a local agent keep having no dependency, as in Python. |
| Ed25519 | The platform's check first, and ZIP-215 only if that refuses. | OpenSSL and the JDK refuse signatures that the nodes accept, so one witness could stop a worker by signing oddly. All that they accept is valid. Python and Java need about 40 lines of curve arithmetic for that. |
| How a new cluster file is kept | Each hand-over in a file of its own, checked again at the start. | Rewriting `cluster.json` as Go does needs its lock and its two notes, and Node has no `flock`. Go's notes are read. |
| `names` and `changes` | Refused. | Their answers have no proof, and a note in the manual is no cure for a false value. |
| Invalid writes | Refused before they are sent. | An honest agent's `invalid_argument` has no proof, so it would be `unknown` and be retried for a minute. |
| Java | Only agents on the network. | It then has one path, on which all is checked. |

All three passed the vectors at the first try. A test that makes 900 random calls through both kinds of agent then found what the vectors and the specification lacked: calling off a job that was refused or called off is a success.

## Tests that changed

| test | change |
|---|---|
| A refused `Watch` is opened again | There is no `Watch`. Successors lose or refuse the first `Renew`. |
| Two Python tests and one in TypeScript that built a `Turn` | The class is gone. TypeScript's now queues 50,000 real reads under the same limit. Its test of `noWait` behind a waiter stays. |
| A write is unknown only once it has left | A server that never greets now gives `unavailable`. The `unknown` case is a relay that hangs up at the write. |
| Two tests of a write that is sent again, with a mock HTTP server | One test with a real agent behind a relay, which counts the writes. |
| A child keeps none of its parent's sockets | It ignores the event loop's own pair, which leads nowhere. |
| The manual's examples | It runs only the shell blocks that make calls, since the page now also shows how to install an agent. |
| Waiters keep their order, in TypeScript | Stricter: exactly, where 32 places were allowed. |
