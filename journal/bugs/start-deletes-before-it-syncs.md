# A start deleted log on the word of an unsynced record

**Found by** an independent test of power loss. A witness with a nearly full disk was killed between writing and syncing the record that names a new checkpoint. The power failed during its next start.
After that the store lacked 145 synced batches, though the disk had honoured every sync.

**Cause.** A start made room before it synced the log's tail, so that it could start on a full disk. It read the record from the page cache, and durably deleted the log that the new checkpoint replaces.
A failed sync in place of the kill leaves the same state.

**Fix.** The tail is made durable first. That step used to pad its write and add a mark, for which it could need room. It now only shortens the file, and writes again in place what is not known to be synced.

**Test.** `TestStartDeletesNothingOnTheWordOfAnUnsyncedRecord` stops a commit at each step, by a kill and by a failed sync, and then cuts the power at each step of the start.
Without the fix it ends in "batches 2 to 7 are missing". `TestStartMakesRoomOnAFullDisk` still passes.

**Cost.** None measured. On a file system that copies on write and has no block left, rewriting an unsynced tail depends on the room that shortening the file frees. That was not tried.
