# `restore --move` did not know of a local move by 0.4.0

**Found by** an independent test of the fix for [rehearsal-blocks-the-move](rehearsal-blocks-the-move.md).

**How it showed.** 0.4.0 moved a cluster locally, and this version moved the new one. `--move` then took the first move's backup, which lacked every write since. A new owner's directory did the same, though its `--above` said that there had been later restores.

**Cause.** 0.4.0 [leaves no note](move-takes-an-earlier-moves-backup.md) of a local move, and `--move` took the lack of a note for a rehearsal.

**What failed.** Matching the backup against the ids of the owner's local cluster files passed a test in which the note was deleted, but failed after a real move by 0.4.0. An id now hashes the rules too, and 0.4.0's do not. It would also have missed a second backup of the same seal, which has another hash.

**Fix.** A later incarnation with no note may have been a move, so `--move` refuses. Those are the local clusters that have no note of their stand-in, and all up to `--above`. One that came before the seal cannot have been a move, so `freeze --seal` notes the highest incarnation so far under the order's number. The backup has the number of the seal that took effect. No clock is asked.

**Test.** The transcript `restore-unnoted.txtar`, with files that 0.4.0 made. It replaces the open bug's case, which deleted two notes and left a third that 0.4.0 never wrote. The script that showed the bug with the real 0.4.0 is now refused.

**Cost.** After a rehearsal by 0.4.0, `--move` also refuses a good backup if 0.4.0 or a stand-in signed the seal. The error says to leave out `--move` then, which loses no check: the backup has passed the others.
