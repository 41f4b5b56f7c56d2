# A confined key could not export during a freeze

An independent test of permissions found this. A confined export reads its records under shared locks, which a freeze refuses. So a bank could not take its closing balances when they stood still, and after a seal it never could.

When the locks are refused, it now asks a witness of each shard for the names and values. A witness answers only while its shard is frozen with no lock held, and only within the key's prefixes.
The reader then has the feed confirm that the witness's last batch was certified. As before, it applies all changes since it began, so a thaw in between does no harm.

Reading without locks at all times lost on paper. A transfer that was decided before the starting cursor may still be unwritten in another shard, and only the lock waits for that.

`testdata/frozen-export.txtar` in `internal/cli` fails without the fix. In a freeze that is not complete, the export waits for every holder, and not only for those of its own records.
