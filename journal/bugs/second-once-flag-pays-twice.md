# A second `--once` silently replaced the first

Found by an independent test of the commands. The last release has it too.

**How it showed.** `add` with a used id and then a new one paid again. `run` without its `--` took its command's id in place of its own.

**Cause.** The parser keeps the last of a repeated flag.

**Fix.** A second `--once` is wrong usage. Other flags may still be repeated, as scripts do to override a default.

**Test.** The transcript `run_waits.txtar`, which failed before.

**Cost.** The same id given twice is refused too.
