# A signal by name reached the command of a nested `run` twice

Found by an independent test of the [fix for signals under systemd](signal-twice-under-systemd.md). The last release has it too.

**How it showed.** With one `run` inside another, SIGTERM to every process named `lockledger` reached the inner command twice. To the outer `run`, the group or the whole service, it came once.

**Cause.** The outer guard passed the signal on to its command. That was the inner `run`, which had had it by name too, and passed on both.

**Fix.** The outer guard cannot tell whether its command had the name that the sender matched, so it still passes the signal on. If its command is a `run` of the same program file, it first announces that with a real-time signal, since Go does not show who sent one.
The inner guard takes a direct copy and an announced one within a second for one signal. Two of the same kind both arrive.

**Tests.** `TestSignals`: "by name to a run within a run" failed before, and "no signal to the outer of two runs is swallowed" guards the other side.

**Cost.** The same signal, sent on purpose to each of the two within a second, arrives once. On macOS, or if the two are different files, it still comes twice.
