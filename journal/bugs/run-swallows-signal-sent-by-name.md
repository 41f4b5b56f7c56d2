# `run` dropped a signal that was sent to its processes by name

Found by CI, where `TestSignals/USR1_arrives_once_from_the_all_but_the_command` failed once. An independent test of `run` then found the cause.

**How it showed.** A signal went to `run`, its guard and its sentinel, but not to the command, as from a kill by name. If the guard was kept from running for 60 ms, about one such signal in ten never reached the command.

**Cause.** The guard tells a signal by name from one to the group by whether it has had the signal itself. It read that from a Go channel, and on waking it could read `run`'s note before its own copy had got there.
It then took the signal for the group's. The late copy stayed behind, so the next signal to the group came twice.

The sentinel had the same race the other way round. It was asked with signal 64, which the kernel hands out last, but another thread could handle that one first. A group's signal then came twice.

**Fix.** Both call `settle` before they judge. It follows a signal through the three places where it can be: it waits until the kernel shows none pending, then until it has seen each other thread asleep, which a thread in a handler never is, and then until Go's queue is empty.
No time limit decides anything, and the guard stops waiting if the lock is lost. The sentinel is now asked through its link.

**Ruled out.**

| option | why not |
|---|---|
| Remember a dropped signal for a second, and judge it again if the copy comes | It passed 450 of 450, but a longer stall still loses the signal. |
| Have the guard send itself a higher signal, and wait for that | It is the sentinel's race. |
| Block the signals, and read them from `/proc` | Go unblocks SIGHUP, SIGINT and SIGTERM in every thread. |
| Put a `cat` in the group, in place of the sentinel | Ctrl-C would come twice on a system with no `cat`. |

**Test.** `TestSignals`, "by name while the guard is kept from running". Without the fix it lost the seventh signal. It also guards the one thing that `os/signal` does and does not promise: that `Stop` waits for the whole queue.

**Cost.** A few reads of `/proc` for each signal.
