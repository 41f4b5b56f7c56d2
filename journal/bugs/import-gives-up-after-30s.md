# `import` gave up behind a lock that was held for 30 s

Found by an independent test of the commands. The last release has it too.

**How it showed.** In a healthy cluster it failed, while a `put` beside it waited. Its answer was true, but the manual says that commands wait for as long as it takes.

**Cause.** Each of its requests had a limit of 30 s.

**Fix.** The limit is gone. Like the other commands, it now refuses at once a record that a `run` around it holds, for which it would wait for ever.

**Test.** `TestAnImportWaitsForALockAsLongAsItTakes`, which failed before.

**Cost.** It also waits through an outage of any length, and up to 255 other records wait with each one that is held. So a `run` that holds one of them and needs another waits for it in turn, until one of the two is ended.
