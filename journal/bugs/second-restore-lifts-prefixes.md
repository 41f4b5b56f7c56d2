# A second local restore lifted a key's limits

Found by an independent test of backups.

**How it showed.** A key was confined in a cluster from `restore --local`. That cluster was restored in its turn, and enrolling the key again gave it every record for ever.

**Cause.** The notes of such a cluster's enrolments and revocations are in its stand-in for the owner's directory. The next restore read only the real directory.

**Fix.** The real directory notes where each stand-in was made. A restore of that cluster carries the stand-in's notes and orders to the directory that will enrol next.
If the stand-in is gone, has moved or was made by an earlier release, a file `lost` takes the notes' place. `enrol` then wants each key's limits spelled out, until the owner deletes that file.

Writing each note to the real directory as well lost: that may be offline, and a rehearsal would change the rights of real keys.

**Test.** The transcript `restore-twice.txtar`.

**Cost.** One more step after the loss of a stand-in. A new owner's directory has no notes at all, and takes every key for new.
