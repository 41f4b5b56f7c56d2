# `import --revive` undid a delete that was made during its run

**Found by** a reading of the loader.

**How it showed.** A record was deleted while the import was busy with earlier rows. When its row came, it was loaded again. The flag promises that only for records that were deleted before the run.

**Cause.** [The earlier fix](import-undoes-a-delete.md) guarded only rows whose write had been sent. At a row's first try, any deletion passed.

**Fix.** With the flag, the loader first reads every row's record and notes the versions of the deleted ones. It writes nothing until then, and later revives only those very versions.
A delete during that pass may count as earlier. Nobody can have seen a write of the import by then, so that order is true to all that callers saw.

**Test.** `TestReviveUndoesNoDeleteThatFollowsItsFirstWrite`. With the old rule, three deleted records come back.

**Cost.** With `--revive`, one more shared lock on each record, and memory for the deleted names.
