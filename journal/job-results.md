# A job is over when it returns

## The problem

`update` in the Python and TypeScript packages runs a job and commits what it has set. A job can return a generator, a `map` or a promise inside a list,
and nothing shows whether that holds the rest of its work or only a report on it. A commit drops the first kind of work. A refusal repeats the second.

The packages guessed. If a job had set nothing and returned one of 15 known types, they ran it under the locks. Each fix of that guess made another fault:
[a listing that failed its job](bugs/agent-restart-pays-listing-job-twice.md), [six billion permutations read under a lock](bugs/other-itertools-spend-the-id.md),
[a pool that raced with the test](bugs/pool-map-saves-half.md), and [stack frames searched for a `__next__`](bugs/map-that-raises-saves-half.md). Three wrong answers stayed open:
[lazy-rest-is-never-run](bugs/lazy-rest-is-never-run.md), [wrapped-map-saves-half](bugs/wrapped-map-saves-half.md) and [refused-result-pays-twice](bugs/refused-result-pays-twice.md).

## Options

| option | outcome |
|---|---|
| Run every lazy result | A listing of what the job has written would come before the commit. A result that never ends keeps the lock. |
| Refuse a list of lazy types | No such list is complete, and a lazy value can hide in any object. |
| Refuse all but plain data, and leave the id free | Nothing is half saved. But a job that has paid outside is paid again at each delivery: three times in three. |
| **Refuse all but plain data, and mark the id as failed** | That job is paid once, and its repeats are told neither "done" nor to run. |
| Have the job return a value, `DELETE` or `KEEP` for every exclusive record | A trial of ten lines wrote nothing for the lazy job and for the half one. See below for why it lost. |

The earlier fixes saw only two outcomes, a commit and a refusal. The third, *failed*, is what ends the dilemma. It is saved under the job's own locks, so no other delivery can come between.
If the mark is lost with its grant, `update` takes the locks again only to mark the id. If that fails too, its error says so.

Types must be exact, since a subclass of `list` can do anything in `__iter__`. The check runs no code of the result's: it compares types by identity, and in TypeScript refuses proxies and getters
without touching them. TypeScript awaits only a real promise, because `await` would call any `then`, and some query builders run on that.

Two cases need no mark. A function that is itself a generator, or in Python a coroutine, is refused before any lock is taken, since none of it can have run.
A job that has called `commit` has said that it is finished, and an error would then invite a repeat of saved work.

## What no rule ends

The milder form below has since been [adopted](bugs/wrapper-saves-half-a-job.md), with `keep`. This is why it first lost.

`list(map(f, names))` takes a `StopIteration` from `f` for the end of `names`, and returns a plain list. The job has then set one record of two, and returned normally.
So has a job that caught its own exception, one whose `zip` met a short list, and one that rightly wrote only one of its records. All four make the same calls and return the same value.
A thread or promise that the job has left behind is like them, except that its late `set` raises.

The stricter form, in which a job must account for every exclusive record, would catch the first three when the missing part is a record. It lost for three reasons:

- It breaks every job that uses a record only as a lock, and every branch that declines to write, such as a transfer without funds.
- A milder form, only for jobs that have set something, still breaks a job that locks a guard beside its data. That break would show at run time, on whichever branch is rare, and would fail a job that is correct.
- It sees nothing of work outside lockledger, and a job silences it with one loop that keeps the rest.

Tracing the job for a `StopIteration` would be the old search of frames again, and would take the process's one trace function from debuggers. So the manual states the limit, which Go's `Update` shares.

## A grant belongs to one process

A fork copies a grant without its threads. A child saw a false loss after 4.5 s and stopped after five steps of eight, and the parent committed. A child's `set` went nowhere, and its `sys.exit` released the parent's lock.

Raising in the child is not enough, since `Process.join` does not pass on the child's error, and a pool shows it only to a job that reads its futures. So each grant has one byte of shared memory, in which a refused child
leaves a mark, and `update` fails such a job. At first an explicit `commit` ignored the mark, since there the caller says that the work is whole. But that caller knows no more of its child than `update` does:
with `acquire`, a debit in the parent and a credit in a child, it saved the debit alone and spent the id. So `commit` and `mark_done` refuse too.

The child also closes its copies of the sockets as it is forked. The agent learns of a worker's death when its `Watch` hangs up, and a copy kept a dead worker's lock for its whole hold, up to a minute.
A fork that C code makes runs no such hook. The agent then [looks for the process itself](bugs/forked-child-keeps-locks.md).

## Another id's answer

A job with an id may make a call with another, such as a fee. If an earlier delivery died after the fee, that call raises `already_exists`. `update` passed on whatever its job raised,
so the worker acknowledged as paid a job that had written nothing. Both packages now wrap such an answer in an ordinary error, as Go's `Update` does.
They leave it alone if the job has no id, since nothing can be mistaken then, and they leave `unknown` alone, since that is still true.

[The packages' connections](wrapper-connections.md) have the other decisions.
