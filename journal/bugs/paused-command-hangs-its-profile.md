# A paused process blocks every command of its profile

**Found by** an independent test of clients.

**How it showed.** After a change of members, a command was stopped while it held the profile's lock to save the cluster file. Other commands with that profile hung, despite `--timeout 2s` and SIGTERM.

**Cause.** `saveTrust` waits for `flock` without a limit or a context. Since the file stays unsaved, every new command tries to save it too.

**Fix.** A process waits a second for another's lock. It then goes on with the new file in memory, and warns as it does of a profile that it cannot write. The next command learns the file again, and saves it.

**What lost on paper.** Not waiting at all would warn whenever two healthy commands learn of a change together. Saving without the lock would let the paused process put an older file back.

**Cost.** While that process stays paused, each command takes a second or two longer.

**Test.** `TestAPausedProcessHangsNoOtherOfItsProfile`.
