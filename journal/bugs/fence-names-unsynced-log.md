# The upgrade's fence could name log that was not on the disk

Found by reading the code. No power cut was staged.

**How it would show.** A witness of format 1 is killed and fenced, and its machine loses power. Its log then ends before the fence's tip, and the conversion refuses it as no whole copy.

**Cause.** The tip was read from the page cache, and only the fence was synced.

**Fix.** The log's files are synced first.

**Test.** `TestTheLogIsSyncedBeforeItIsFenced` checks that order, and fails without the syncs.

**Cost.** One sync for each file of log.
