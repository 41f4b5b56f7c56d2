# One run of `import` wrote a record twice, and undid its delete

**Found by** an independent test of import and export.

**How it showed.** An import's commit was saved, but its answer was lost for 40 s. Another client deleted one of the records. The import tried again, wrote that record a second time, and exited with 0. A second run, to resume a first, brought deleted records back too.

**Cause.** The loader wrote every record that had no value, and did not look at its version.

**Fix.** It writes only records that have no known write, and reports a deleted one as it does one with another value. `--revive` is for whoever has deleted records in order to load them again. With or without that, a retry writes only over the very version over which it first sent the write, which [shows any write since](deleted-record-is-new-again.md), however long ago. It also writes [where no write can have been forgotten yet](import-skips-new-records.md).

**Tests.** `TestARetryUndoesNoDelete`, and `deleted.txtar` in `TestScripts`.

**Cost.** Deleting a record and importing it again now needs the flag.

**What is left.** A new run cannot know of a deletion that the cluster has forgotten. A `Once` id for each chunk would not help, since the chunks change with the file.
