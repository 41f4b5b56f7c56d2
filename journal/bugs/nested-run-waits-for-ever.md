# A command waited for ever for what an outer `run` held

Found by an independent test of what this journal had left open.

**How it showed.** `run a -- run b -- put a 1` never ended, nor did a command that used its `run`'s `--once` id.

**Cause.** The check knew only the nearest `run`'s name, from variables that each `run` overwrites.

**Fix.** Each `run` adds its name and its id, with its session, to `LOCKLEDGER_HELD`. A command asks a witness about any of those that it wants, and exits 75 if that session still holds it.
Passing only the sessions would have cost every command under a `run` a query.

**Test.** `run.txtar`, which failed before.

**Cost.** None.
