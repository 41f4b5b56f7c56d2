# `run` stops part of a job and reports success

This is the first fix, which guessed. [run-whole-tree.md](../run-whole-tree.md) replaced it and its tests.

Found by an independent test of the commands. The last release has it too.

**How it showed.** bash does not wait for the filter in `job > >(sort >report)`. `run` stopped it as a leftover, exited 0 and recorded the id, with none of 300,000 lines written.

**Cause.** When the command ended, the guard at once stopped all that it had started, so that no work outlasts the lock.

**Fix.** After a success the guard waits, for a lease at most, while any leftover's input has ended: its descriptor 0 is closed, or is a pipe with no writer other than the one that `run` was given.
It also waits for a process that is just forked or is exiting, since the first may not have its input yet and the second may still hold another's open.
A signal to stop ends the wait. So does a lost lock, which fails the job if a filter is still at work. `run` names all that it stops.

**What failed.**

| rule | fault |
|---|---|
| Wait for such a process with no limit | bash leaves the same ended pipe to the daemon in `echo \| daemon &`, `daemon <<<x &` and `while read x; do daemon & done < <(list)`. The lock would be held for ever. Only its ending shows that a process is no daemon, hence the limit. |
| Fail the job at the limit | Each of those jobs would be repeated, though it had succeeded. |
| Stop the daemons first, and wait for the filters whose input that ends | In `dump \| upload &`, the upload would take half a dump for a whole one. |
| Give every leftover a lease | Every job that leaves a daemon would keep its lock that much longer. |

The first was seen in `/proc`. The others were rejected by argument. An independent test of the first form of the fix then found three faults in it.

| name | how it showed | change |
|---|---|---|
| many-leftovers-outlast-lock | With 3,000 leftovers and `run` paused, the job wrote for 1.1 s under the next holder. The guard read `/proc` between its looks at the deadline. | Another goroutine reads it. |
| helper-makes-done-job-repeat | A SIGTERM during the wait for a `sleep` failed a job that had succeeded, so it was paid again. | The command's status stands. |
| stopped-run-waits-out-its-lease | A SIGTERM that had been passed on was forgotten, and the lock kept for a lease. | It is remembered. |

**What remains.** `run` still exits 0 after it has stopped and named a filter that needs more than a lease or outlasts a signal, whose input a daemon holds open, or that reads a named pipe, a socket or another descriptor.
If the lock is lost before its first look has ended, as with 1,000 leftovers, it names none (lock-lost-in-first-look-passes).
Like bash, it ignores a filter's own status, so it misses one that fails or that a signal to the whole group ends first. On macOS nothing has changed.

**Cost.** A job that leaves a daemon with an ended input, or a subshell that never sleeps, keeps its lock for one more lease. Its id is recorded that much later, so a SIGKILL or a lost lock meanwhile lets it run again. A job that leaves anything prints a line, which cron mails, and which waits for room in a full pipe like any message.

**Test.** `TestLeftovers` in `internal/cli`, and `TestALongLookAtTheLeftoversDoesNotOutlastTheLock`. The script that found the bug now passes. `test/known/run-once-kills-inner-filter` has a filter that is slower than the lease, and is expected to fail.
