# A backup replaced another of the same name

A reading of this journal led to the test: a slow backup and a quick one under one name both exited 0.

**Cause.** The name was checked at the start, and the file was renamed over it at the end.

**Fix.** `durable.File.Exclusive` publishes with `link`, which fails if the name is taken. Backups, exports, exhibits, proofs, orders and conversions use it. `RENAME_NOREPLACE` was the first idea, but NFS lacks it, and backups
often go there. Where there are no links, an empty file made with `O_EXCL` holds the name for the rename, so a crash between those two calls can leave an empty file.

**Test.** `TestANewFileReplacesNone` in `durable`, with and without links, and `TestAProofReplacesNoneThatWasSavedMeanwhile` in `cli`.

**Cost.** None.
