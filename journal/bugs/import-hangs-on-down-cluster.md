# `import` waited for ever on a cluster that was down

Found by an independent test of the commands. The fix of [import-gives-up-after-30s](import-gives-up-after-30s.md) had brought it in.

**How it showed.** With a coordinator up and most witnesses down, it printed "0 of 2 records" without end. `put` gave up after 3 s.

**Cause.** The limit that was removed had been its only one. It opened its client by itself, and so lacked the other commands' check at the start.

**Fix.** It connects as they do.

**Test.** `TestCommandsGiveUpSoonOnSilentWitnesses`, whose `import` hung before.

**Cost.** If one of the file's shards is down at the start, the others get only 3 s of loading. A repeat resumes.
