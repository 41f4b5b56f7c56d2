# A client that was out of open files was told to delete `shards.json`

**Found by** a timing of 25,000 clients in one process, which had too few open files for them.

**How it showed.** `Open` said "too many open files; delete it". Following that advice would not help, and could bring on [newest-file-hangs-on-lagging-shard](newest-file-hangs-on-lagging-shard.md).

**Cause.** A failure to read the file and a failure to parse it shared one message.

**Fix.** Only the second gives the advice. It costs nothing.

**Test.** `TestOnlyDamagedNotesAreToBeDeleted`.
