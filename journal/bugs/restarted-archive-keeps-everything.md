# An archive that was often restarted dropped nothing

Found as a lead by an independent test of the operator's tools.

**How it showed.** Restarted every 10 s or so, an archive began no span, so its limits dropped nothing and states piled up uncounted.

**Cause.** It looked for a new state only after it had itself closed a file. A state that had been copied ahead of the saved log was known only in memory.

**Fix.** It looks once the first log has come. At its start it lists the states that its log has reached, and deletes those beyond.

**Test.** `TestAnArchiveThatIsOftenRestartedStillDropsOldLog`, which failed before.

**Cost.** None.
