# Under systemd, a command under `run` gets a signal twice (open)

Found by reading, in the work on [signals](signals.md).

**How it shows.** SIGTERM to each of `run`'s processes and to the command, which is what systemd's default `KillMode` sends, arrived twice. SIGTERM to `run` alone arrived once. systemd itself was not run.

**Cause.** The guard passes on a signal that it got too, since a kill by name reaches `run`'s three processes and misses the command. From those three, the two cases look the same.

**No fix was built.** Not passing it on would lose the signal of a kill by name, which is worse. A sentinel under another name would escape `pkill`, but not a kill by the program's path, so it too would sometimes lose one.

**Test.** `test/known/signal-twice-under-systemd`, which is expected to fail.
