# One set of states for four clients

**The problem.** Independent tests found fifteen faults in the Python, TypeScript and Java packages. Most were a rule that one or two languages had and another lacked, and Go had met several before.
The checks of proofs had shared vectors. Giving up, closing and errors had nothing shared, not even a page.

**The rules** are now in [stream.md](../docs/stream.md#a-calls-states), and each package has one function for each:

| rule | Python | TypeScript | Java |
|---|---|---|---|
| Giving up withdraws an unsent call and picks its error | `Stream.expire` | `giveUp` | `Stream.giveUp` |
| An ending that saves an id is sent | `Call.insists` | `Call.insists` | `Stream.insists` |
| The holder is told before a release | `Stream.submit` | `Stream.submit` | `Stream.submit` |
| No peer chooses an error | `hearsay.py` | `hearsay.ts` | `Judge.hearsay` |
| A stale grant is renewed first | `_renew_before_use` | `renewBeforeUse` | `renewBeforeUse` |
| What can hang runs apart | `apart.py` | `certificate.ts` | `Apart`, `Dial` |

| way to keep them alike | verdict |
|---|---|
| One core without I/O, under thin bindings | Best in the long run, and not tried. The packages would need native code, where today two of them need nothing but their language. |
| The same tests, written in each package | That is what had drifted. |
| One scripted agent, and a small worker in each language | Chosen: [test/streams](../test/streams/README.md). A case is written once. |

The suite has about 800 runs of a case and takes under a minute. Its first run found two faults in Go: an unproved `may-have-run` was passed on, and an agent could not be listed twice.

It compares kinds of outcome, and not codes. Go's errors for "nothing was written" differ from the packages' by design.
A case with a short timeout takes what it expects from what the agent has seen: unknown if the write arrived, and unwritten if not. So a slow machine changes which of the two is tested, and fails neither.

**A wrong guess.** Counting any byte as life looked safe, and mends Java's long answers. But it lets a stranger hold a worker for ever, as it already could in Python and TypeScript. Only an admitted peer's bytes count.

**Speed.** Each package's benchmark ran with 100 jobs at once on 5,000 records, for 4 s, old and new in turn. The cluster and its agent, both 0.6.0, shared three cores with the worker.
Other work ran beside it, and the host stole about 0.8 of a core, so this rules out only a large loss.

| µs of the worker's time for a grant | 0.6.0 | now |
|---|---|---|
| Python | 406, 454, 396 | 378, 390, 408 |
| TypeScript | 422, 503, 464 | 411, 479, 666 |
| Java | 810, 653, 690 | 1,317, 636, 701 |
