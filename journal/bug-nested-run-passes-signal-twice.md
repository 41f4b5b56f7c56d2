# A signal by name reaches the command of a nested `run` twice (open)

Found by an independent test of the [fix for signals under systemd](bug-signal-twice-under-systemd.md). The last release has it too.

**How it shows.** With one `run` inside another, SIGTERM to every process named `lockledger` reaches the inner command twice. To the outer `run`, the group or the whole service, it comes once.

**Cause.** The outer guard sees that the signal went by name, and passes it on to its command. That is the inner `run`, which has had it by name too, and passes on both.

**Why it is open.** The outer guard cannot tell whether its command had the name that the sender matched, and to guess wrong would swallow the signal. No fix was tried.

**Test.** `TestSignals`, "by name to a run within a run", which is expected to fail.
