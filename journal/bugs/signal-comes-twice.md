# A command under `run` gets a signal twice

Found by an independent review of what the journal and the manual admitted. **A part of it is open.**

**How it showed.** With no `cat` on the path, SIGTERM to the command and to each of `run`'s processes arrived twice.

**Cause.** Only [a bystander of another program](signal-twice-under-systemd.md) tells that from a kill by name, and the guard looked for one only on the job's path.

**What is fixed.** The guard then takes `/bin/cat`. The first case now counts one signal. `TestTheBystanderNeedsNoCatOnThePath` shows it with no clock. Nested runs, which the review also named, are in `TestSignals`.

**What is open.** A sender that reaches `run` over 10 ms before the rest still gives two. Until it goes on, all that has happened is a `kill` of `run` alone, which must be passed on.
Any wait has a slower sender, and delays every signal. So no fix is possible while the command can be signalled directly. [signal-comes-twice](../../test/known/signal-comes-twice) now stages that sender.

A system with no `cat` at all also gives two. A copy of this program cannot stand by, since a kill by path finds it, and the signal would then be lost. Running a copy from memory would avoid that, and was not tried.
