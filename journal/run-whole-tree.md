# A job is its whole process tree

## The problem

bash does not wait for the filter in `job > >(sort >report)`, so a command can exit 0 with its work unfinished. `run` stopped whatever
was left, exited 0 and recorded the id. [The first fix](bugs/run-once-kills-inner-filter.md) guessed which leftovers were filters, from
their standard input and the kernel's flags, and gave those one lease. It needed three more patches, and still recorded success for a slow filter,
for the reader of a named pipe, and for a filter that failed. No program can tell a daemon from a slow filter, so a better guess would not have ended that.

## Options

| option | outcome |
|---|---|
| Refine the guess | Each rule has a counterexample. The old entry lists four. |
| Stop the leftovers, and fail the job | It gives no wrong answer, but every script with `> >(tee log)` would fail by chance. |
| Wait for a limited time, then fail | The limit is another guess, and a job that needs longer can never succeed. |
| A flag that names daemons to ignore | They would run on beside the next holder, which `run` promises not to allow. A service manager already starts them outside the tree. |
| **Wait until the tree is empty** | A trial of 13 lines wrote all 300,000 lines of the failing case. A script that leaves a daemon keeps the lock, and `run` says so. |

The guard is a subreaper, so `wait` giving `ECHILD` proves that nobody is left. Status 0 now has that one source. `/proc` is read only to
name processes and to signal them, and a look that misses a process only delays the stop by a tick. A look covers ten processes, so it needs no goroutine
to keep it from the deadline, as the look at all leftovers did. The 167 lines that classified leftovers went.

## Smaller decisions

- **A failed command's leftovers are stopped at once.** Waiting would save the last lines of a `tee`. But a script that fails under `set -e` before it
  stops its helper would then keep the lock for ever, and its job has failed either way.
- **An adopted process that fails gives status 70, with no exceptions.** Excusing SIGTERM would suit `trap 'kill $helper' EXIT`, and would also excuse a filter that an operator
  killed. The script can say which it means, by waiting for its helper. The process's own status is not passed on, since it could be 75, which says that nothing was done.
- **The rest is still waited for after such a failure.** The other processes may be halfway through work of their own.
- **A signal to stop ends the wait by stopping the rest.** Passing it on would not do: a script's background processes ignore SIGINT, so Ctrl-C would hang.
  A signal that the command itself had is remembered, or `trap 'exit 0' TERM; sleep 100 & wait` would keep the lock after a `kill`.
  At first the rest was then stopped at once, and a script whose last `sleep 0.01` outlived it failed by chance. The rest now has the same 250 ms as before the message.
- **The holder prints the message, on a goroutine.** The guard would die of SIGPIPE on a closed pipe, or miss its deadline on a full one.
  The message waits 250 ms, or cron would mail one for every `tee`.
- **The name of a failed process** is gone once it is reaped, so the guard first waits with `WNOWAIT`.
- **A `run` inside a job** killed its sentinel and could exit before reaping it. The outer guard would then adopt a process that had died of SIGKILL. The inner one now reaps it.

`run` cannot see the status of a filter that bash itself has reaped. Only tracing could, and that takes away `sudo`'s rights.

## Ids that have ended otherwise

A job that is too old, was called off or was marked as failed exits with 66, 67 or 68, like the other commands. Only a saved success exits 0.
`run` never marks its own job as failed, though it could: the manual promises that a job runs until it has succeeded, and cron lines rely on that.

## The command's words

`run job df -h` printed `run`'s help and exited 0, and `run job ./settle --shared` took a shared lock. The parser now stops at the command's first word.
That alone was a silent break: the usage line ends in `[flags]`, and `run job ./pay --once 7` had worked. It would have lost its id, and paid twice. So without `--`, a word that could be `run`'s is refused.
Requiring `--` would also have worked, but would break the lines without it that do the right thing today.

The same kind had another form: with an empty variable, `run $NAME -- nice ./job` locked a record named `nice`. A name after `--` is now refused,
unless it starts with a dash and so can go nowhere else, or a second `--` follows it.

## The other signals

Six signals were passed on. SIGWINCH, SIGALRM and the real-time ones were dropped, and SIGABRT made Go exit with 2, the status of wrong usage.
The list now names the signals that are kept, with a reason for each, and passes on the other 49.

Two of our own uses were in the way. The question to the sentinel must have a higher number than any signal that is passed on, so it moved from SIGVTALRM to 64.
A guard announced each signal to a nested `run` by that number plus 40, which cannot cover them all, so one signal, 63, now announces the next.
Two announcements within a moment can merge. A signal that was also sent by name then arrives twice, which is the safe side.
Go leaves signal 34, glibc's `SIGRTMIN`, to musl, and cannot catch it. So `run` [ignores it](bugs/signal-34-kills-run.md).

## Tests

Before the change, 13 of the 20 cases of `TestTheJobIsItsWholeProcessTree` failed, as did all of `TestRunPassesOnEverySignal` and 11 command lines of `TestNoWordOfTheCommandIsRuns`.
