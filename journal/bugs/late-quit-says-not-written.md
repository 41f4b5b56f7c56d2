# A signal at the last moment made `add` say that a saved write was not written

Found by an independent test of the commands. It is what the fix of [quit-signal-says-not-written](quit-signal-says-not-written.md) left.

**How it showed.** As a container's first process, under a stream of SIGQUITs, `add` exited with 2 after its write.

**Cause.** A command stops catching signals once its outcome is settled. Go then tries to end it by the signal, which the kernel ignores for a first process, and exits with 2.

**Fix.** A first process catches them to its end.

**What failed.** At first only SIGQUIT and SIGABRT stayed caught. The script's control, which sends SIGTERM, then showed the same fault.

**Test.** `TestAContainersFirstProcessCatchesSignalsToItsEnd`, which failed before.

**Cost.** None.
