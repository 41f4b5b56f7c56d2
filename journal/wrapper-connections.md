# How the Python and TypeScript packages use connections

## Whose an exception is

A Python worker bounded `update` with an alarm whose handler raised `TimeoutError`. That is an `OSError`, so the package took it for its socket's, queued again, and committed 4.7 s after the caller had given up.

| option | outcome |
|---|---|
| Pass on a `TimeoutError` if the call has no limit of its own | It misses `ConnectionError`, `ValueError`, and calls that have a limit. |
| Look for a foreign frame in the traceback | It is a guess, and `socket.create_connection` swallows the error before anybody can look. |
| **Use the socket in another thread** | Handlers run only in the main thread. So what the other thread catches is the socket's, and what reaches the waiting thread is the caller's. |

Only calls from the main thread pay for that. An `apply` there took 1.3 to 1.7 ms of CPU against 0.7 to 0.8, in three alternating runs on an overloaded 32-core virtual machine, and 4.4 to 6.3 ms of waiting against 4.4 to 6.0.
A call from an `atexit` function stays in its thread, since Python 3.12 starts none then.

## Waiters and open files

With 1,024 open files, 1,300 threads that updated one record finished 68 jobs in 90 s. The waiters took every file, so the holder could not commit, and 9 commits that never left were called `unknown`.

| option | outcome |
|---|---|
| A fixed bound on waiting calls | It ignores the files that the program uses. A read in the holder's job would queue behind the waiters, which wait for that job. |
| Keep `Acquire`'s connection for the commit | The agent closes idle connections when it is short of files, and the job could still open no file of its own. |
| HTTP/2, with one connection for all calls | Python's standard library has none. |
| Refuse waiters above a share, as the agent does | `acquire` and `get` would fail where they now only have to wait. |
| **Make them wait above a share of the free files** | All 1,300 jobs were done in 17 s. |

Only the last was built. A call that names the same record as an open one gets half of the files, and other waiters seven eighths. So a holder's read of another record passes the crowd, whichever thread makes it.
A call without room asks again after a random pause of up to a second, since nothing announces that the program has closed a file.

Two first tries were wrong:

- The agent counts its promise from a request's arrival, and the caller from its call. A call that had waited inside the worker for longer than a hold got a grant that it took for lost. The transport now adds that wait to the promise.
- TypeScript estimated the free files from the lowest free descriptor, as Python does. That is sound only if each call then takes that very descriptor. With a pool, `Watch` calls crept into the waiters' share, and one run in 20 hung.
  It now counts the open files, at most 20 times a second. The same load then passed 100 times in 100.

## Node's pools

A program had limited Node's global HTTP pool to 10 sockets, and none of its 20 jobs was saved in 25 s: the holder's commit queued behind the waiters. Looking up a host's name needs Node's thread pool, which a program can fill too,
so the package remembers the address that last answered.

A pool has a fault of its own. An idle connection can be dead without showing it, and a write into it is `unknown` although no agent ever saw it.

| 64 callers of `apply` in one process | CPU for each, µs | calls a second |
|---|---|---|
| The global pool, as before | 104 to 135 | 4,100 to 8,400 |
| A connection for each call, as in "End a wrapper's job when it returns, and make the wrappers packages" | 159 to 199 | 3,200 to 4,700 |
| **A pool of its own, used only within 20 ms of a reply** | 139 to 174 | 3,400 to 6,100 |

These are three alternating runs on a 32-core virtual machine with a load of 50, so the rates are rough. The last row is still slower than the first. It also keeps the account of files and checks each request.

A busy worker's connections never idle for 20 ms, and a quiet one can afford a new connection. Over TCP, a write to an agent that died in those 20 ms can still be `unknown`. That errs on the safe side.
