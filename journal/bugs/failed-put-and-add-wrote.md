# `put` and `add` wrote, and then exited 1

Found by an independent test of the connectors.

**How it showed.** With standard output on a full disk, `add` saved its amount and exited 1. A script that repeats plain failures posted it three times.

**Cause.** Any failure to print or to save the proof became status 1, wherever in the command it came. An unknown outcome of `put` or `delete` was 1 too, and only its message said more.
A closed pipe ended the command by SIGPIPE, without a word.

**Fix.** One status, 74, means "is or may be saved" for all three commands. They return a value of the type `written` once the write is saved, and the one place that picks a status
turns any later failure into 74. SIGPIPE is ignored from then on. A proof's file that cannot be made is refused before the lock is asked for.

Exiting 0 was the other choice, since the write did succeed. But a script that reads the new balance from the output would then go on with nothing.

**Test.** `values.txtar`, which failed before.

**Cost.** Scripts that took status 1 of `put` for "may be saved" must test for 74.
