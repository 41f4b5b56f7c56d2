# Commands ignored signals while their output was not read

Found by an independent test that tried faults from public reports on other systems.

**How it showed.** `list`, `export -` and `get --json` into a stalled pipe outlived SIGTERM, SIGINT and SIGHUP.

**Cause.** A signal only ends the command's context, and a blocked write does not look at that.

**Fix.** All commands print through one writer, which now writes in a goroutine. Once a signal has come it waits a second for each write, and then fails that and all later ones. The command tidies up
as after any failed write. Its last message goes the same way, since standard error is often the same pipe. Giving up at once would lose the outcome that an interrupted command prints.
A deadline on the descriptor would make it non-blocking for every process that shares it.

**Test.** `TestSignals`, "a signal ends a command with unread output", which failed before.

**Cost.** A goroutine and a copy for each write. Large outputs are buffered first.
