# An unchanged Go program behind agents

[echoes.md](echoes.md) says how a call is proved. This page is about the rest of `WithAgents`.

## Where the client is cut

| option | verdict |
|---|---|
| A second `Client` type behind an interface | `Grant`, `Tx` and `Result` are structs with about 40 methods, and the rules of `Update`, drafts and several ids would exist twice. |
| A remote `Session` under package `span` | The worker would run legs and looks itself, so Go would need other messages than Python. |
| **Branch where a request is sent** | Chosen. `take`, `read`, `run`, `commit`, `Release` and `drop` each have one branch. All above them is shared, so the root package's tests run both ways. |

The request's pointer hangs on the grant's watcher. I first added two fields to `Grant`, which cost every direct grant 32 bytes, and main failed the test of its size for a few minutes.

## What a worker believes

The proof decides, and the agent's error is a hint. For a call that writes nothing, the hint is passed on unless a program would act on it: busy, a condition and each ending of an id become `ErrUnavailable`.
One more hid in a call with several ids, which takes `ErrFull` for "this id is unused". That needs its proof too.

An `Apply` in one shard may also run as an acquire and a commit. My first version of that rule covered call-offs, by which an agent could have skipped the answer "forgotten", and called off a job that was done long ago.

`List` and `Changes` still ask a witness. Through the agent they would be its word, and a false feed is as bad as a false value. Commands ignore the variable, since `run` finds an enclosing run by its session.

## Moving

- A dead agent resets its stream, and the next call dials the next address. A dial that takes 250 ms gets company, so a dead host costs no more than that.
- A hung agent shows only by silence, and a queue is silent too. So a stream with a waiting call asks for a stamp after a quiet look, and looks elsewhere after three. Looks are counted and not timed, so a worker's own pause blames nobody.
- The silent stream is left only if another agent answers, and closed only after the lease. Closing at once would turn a slow agent into lost locks and unknown writes for all its workers.
- The pause between rounds of dials grows until a true answer has come, and not just a greeting. Otherwise a lying or crashing agent would be dialled in a loop.
- An `Apply` with an id is not repeated at the next agent. It could then get `ErrAlreadyCommitted` for its own write, which only `Update` documents.

## What the tests found

- The agent and the worker have the same deadline, and the agent's timer was sometimes the quicker. The call then returned before its context had ended, and the program's next write under that context was sent. It now waits for its own timer.
- The agent looked for hand-overs in the trust of its usual session, which had not used that shard. It now catches up first.
- A `Close` under a waiting `Apply` gives `ErrUnknownOutcome` where a direct client gives `ErrClosed`, since a withdrawal is in no part. The test expects that behind agents.
- A reader's `Apply` came back as unknown, since the agent's refusal has no proof. The worker now checks its own role first.
- An `Apply` with several ids waited without limit while it asked about the others.
- [A `TryAcquire` that moved](bugs/moved-try-is-busy-with-itself.md) was told busy by its own first attempt, and [an `Apply`'s limit](bugs/apply-outlasts-its-limit-at-an-agent.md) began only in the agent.

## Still open

- [The slice](many-links.md#the-slice) misses both of its targets.
