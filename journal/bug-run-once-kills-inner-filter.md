# `run` stops part of a job and reports success (open)

Found by an independent test of the commands. The last release has it too.

**How it shows.** bash does not wait for the filter in `job > >(sort >report)`. `run` stops it as a leftover, exits 0 and records the id, with none of 300,000 lines written.

**Cause.** When the command ends, the guard stops all that it has started, so that no work outlasts the lock. The help says so. Nothing tells such a filter from a daemon.

**No fix was tried.** Waiting for leftovers would hold the lock for ever behind a daemon, and a bounded wait only moves the limit. Failing would repeat every job that leaves a daemon.
A short wait, and a message that names what was stopped, would narrow it.

**Test.** `test/known/run-once-kills-inner-filter` is expected to fail.
