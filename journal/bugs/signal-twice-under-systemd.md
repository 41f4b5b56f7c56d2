# Under systemd, a command under `run` got a signal twice

Found by reading, in the work on [signals](../signals.md).

**How it showed.** SIGTERM to each of `run`'s processes and to the command, which is what systemd's default `KillMode` sends, arrived twice. systemd itself was not run.

**Cause.** The guard passed on a signal that it got too, since a kill by name reaches `run`'s three processes and misses the command. From those three, the two cases look the same.

**Fix.** The guard starts a `cat` with the signals blocked, and reads in `/proc` which are pending. No kill by this program's name or path reaches it. If it has the signal too, and the command is in the guard's cgroup,
the signal is not passed on. A process of our own under another name would not do, since a kill by path finds it.

**Tests.** `TestSignals`, "from the service" and "from the name". The first kind now signals the command before the rest: when all had it at once, the two copies could merge, and a case passed without the fix.

**Cost.** One more process for each `run`. With no `cat` on the path, or a sender that takes over 10 ms from `run` to the rest, the signal still comes twice.
