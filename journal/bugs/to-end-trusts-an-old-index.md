# `restore --to-end` left out log that an older index did not list

**Found by** an independent test, which copied an archive twice and cut the second copy off before the index.

**How it showed.** The restore exited 0 without the newest file's acknowledged writes, and said that the archive had no more.

**Cause.** Every reader went by the index, which is unsigned and is saved last. A crash of the keeper leaves the same state.

**Fix.** Restores and exports list each shard's directory, and take its last run on to the end of its newest log file (`archive/unlisted.go`). The certificates prove that log like any other. If a file on the way is missing or cut short, they refuse as for any gap, and print the cut before it.

**Not chosen.** Doing so for every reader. `verify` and `job` also need a file's table of ids, which a running keeper saves a moment after the log.

**Tests.** `TestARestoreReadsTheLogThatAnOlderIndexLacks`, and `TestTheLastCutOfARandomArchiveHasEveryWriteThatHalvesNoTransfer` for exports.

**Cost.** One listing for each shard, and one more reading of the newest file if the index lacks it.
