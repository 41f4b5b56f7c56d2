# A command under `run` gets a signal twice (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** With no `cat` on the path, SIGTERM to the command and to each of `run`'s processes arrived twice.

**Cause.** Only [a bystander of another program](signal-twice-under-systemd.md) tells that from a kill by name. No fix was tried.

**Test.** [signal-comes-twice](../../test/known/signal-comes-twice), which is expected to fail. The review also named nested runs, where `TestSignals` now finds that it comes once. A slow sender was not staged.
