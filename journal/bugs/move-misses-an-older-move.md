# `restore --move` does not know of a local move by 0.4.0 (open)

**Found by** an independent test of the fix for [rehearsal-blocks-the-move](rehearsal-blocks-the-move.md).

**How it shows.** 0.4.0 moved a cluster locally, and this version moved the new one. `--move` then took the first move's backup, which lacked every write since.

**Cause.** 0.4.0 [leaves no note](move-takes-an-earlier-moves-backup.md). A later local move used to cover the earlier ones, but after that fix it covers only those with a note.
The fix stays, since its bug met everyone who followed the manual, and this one takes an old file.

**Tried.** Matching the backup against the ids of the owner's local cluster files passed a test in which the note was deleted, but failed after a real move by 0.4.0. We have not found why.

**Test.** [move-misses-an-older-move](../../test/known/move-misses-an-older-move), which deletes the notes and is expected to fail. A fix must also be tried after the real 0.4.0.
