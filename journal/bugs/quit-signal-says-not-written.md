# After SIGQUIT, `add` said that a saved write was not written

Found by an independent test of the commands.

**How it showed.** An `add` that had been sent got SIGQUIT or SIGABRT, as from Ctrl-\\, a container's stop signal or a watchdog. It exited with 2, which promises that nothing was written, and the write was saved.

**Cause.** Go answers those signals, and any panic or fatal error, with a dump and status 2.

**Fix.** `put`, `add` and `delete` catch both as they do SIGTERM, and have Go end a crash by SIGABRT. The second alone would not do for a container's first process, which no such signal can end.

**Test.** `TestSignals`, in "a sent write does not end with the status of wrong usage". All three cases failed before.

**Cost.** Those commands give no dump of their goroutines once their write is sent. A crash can leave a core file, and one by a signal takes 10 s to end. A crash of a container's first process still gives 2; we know of no input that causes one.
