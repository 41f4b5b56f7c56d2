# `verify` called a sound archive bad while it rotated

Found by an independent test of backups.

**How it showed.** A paused `verify` woke to find its next file gone, and gave the message for an archive that has been tampered with.

**Cause.** A reader reads the index once, and opens each file when it gets there.

**Fix.** On a missing file it reads the index again. If the archive now starts later, its run ends there and the next starts at the oldest state left, which shows as a gap. It stops following the keeper once
it is past where the archive ended when it began. A restore needs unbroken log, so it fails, with the true reason.

A shared lock that puts deletion off was the other way. A paused reader would then fill the keeper's disk.

**Test.** `TestAReaderGoesOnPastWhatRotationTakes`, which failed before.

**Cost.** None.
