# If `run` and its guard were both killed, the job's children worked on

Found by an independent test of `run`.

**How it showed.** Every process of the lockledger file got SIGKILL. The command died with its parent, and its child wrote about 30 times while the next holder had the lock.

**Cause.** The kernel's parent-death signal reaches only the command. Its descendants depended on `run` or the guard being alive.

**Fix.** The guard starts a shell in a session of its own, which waits for the end of a pipe and holds this program open. If the guard dies, the shell starts the program as a sweeper.
The orphans have gone to init by then, so the sweeper finds them by a random variable in their environment, and kills them with their descendants.

It misses a process that has cleared or overwritten its environment and has no living ancestor with the mark. Nothing helps if the shell is killed too, or if `run` and its guard are both paused.

**Ruled out.**

| option | why not |
|---|---|
| A PID namespace, which ends with its first process | It needs root or a user namespace, and changes the pids that the job sees and writes to files. |
| A control group, and `cgroup.kill` | Most users may not make one, and a job that reads its own group's limits would find none. |
| Tracing, with `PTRACE_O_EXITKILL` | `sudo` would lose its rights. |
| Killing the process group | The caller's script is in it too, and a daemon is not. |

**Test.** `TestSignals`, "killing run and its guard ends the children".

**Cost.** One idle shell for each `run`, and one more variable in the job's environment.
