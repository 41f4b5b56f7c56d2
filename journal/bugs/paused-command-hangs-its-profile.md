# A paused process blocks every command of its profile

**Found by** an independent test of clients.

**How it showed.** After a change of members, a command was stopped while it held the profile's lock to save the cluster file. Other commands with that profile hung, despite `--timeout 2s` and SIGTERM.

**Cause.** `saveTrust` waits for `flock` without a limit or a context. Since the file stays unsaved, every new command tries to save it too.

**Open.** No fix has been tried.

**Case.** [test/known/paused-command-hangs-its-profile](../../test/known/paused-command-hangs-its-profile)
