# An import that lost a commit took new records for deleted ones

**Found by** an independent test of the data commands, with a short retention.

**How it showed.** Eight imports were paused for 12 s, with a retention of 30 s, while another client made and deleted unrelated records. They left out 3,328 of 320,000 new records. Such an import exits with 1, and says that those "already have another value or have been deleted". Without the other client's deletions, all were loaded.

**Cause.** [An earlier fix](import-undoes-a-delete.md) let a retry write only over the version of its first try. But a name that has never been written gets another version when its shard forgets any deleted record.

**Fix.** A retry also writes a record with no known write, if under half the retention has passed since its last try. No deletion since then can have been forgotten. Later than that it cannot tell, so the import stops and says so. A new run resumes it.

**Test.** `TestARetryWritesANewRecordWhoseVersionHasMoved`.

**Cost.** Such a retry relies on the witnesses' clocks running under twice as fast as its own.
