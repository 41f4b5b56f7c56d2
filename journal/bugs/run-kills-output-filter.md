# `run` killed the filter of its own output

Found by an independent test of the connectors.

**How it showed.** `run --once … > >(gzip >report.gz)` exited 0 and recorded the job as done, with 121,717 of 200,000 lines in the file.

**Cause.** After every command, `run` killed all its descendants, in case its guard had died. It assumed that it had no other children, but children survive `exec`, and bash
forks a process substitution from the process that then becomes `run`.

**Fix.** The guard says when the whole family has ended, and `run` then kills nothing. Its exit status could not say that, since a crash of the Go runtime exits 2 as a command may.
If that word is missing, `run` sweeps, and spares the children that it had at the start with all their descendants. It no longer waits for those either.

One case remains. If such a child leaves an orphan, and the guard is then killed or hangs, the orphan is swept too, because nothing tells it from the command's.
A fifth process between `run` and the guard would end that, but would have to be covered for in its turn. Sparing too much would leave a command at work beside the next holder, so doubt ends in the kill.

**Test.** `TestSignals`, "a child from before is left alone", with a guard that ends well and one that is killed. Both failed before.

**Cost.** None.
