# A restore gave its cluster the wrong rules

**Found by** an independent test of the way back from an upgrade, and by reading.

**How it showed.** After one rehearsal with 0.6.0, release 0.5.0 could no longer read the owner's directory, and so could not restore. The other half was never seen, since 0.6.0 has only one number: a backup from before a rise of the rules, with an archive from after it, would have put later state under the earlier rules.

**Cause.** `Backup.Succeed` always named the rules of the backup's own file. Naming any makes a file format 3.

**Fix.** The new file names rules only if the old one did. With an archive, the old one is the newest file under which that was replayed.

**Test.** `TestARestoreHasTheRulesThatItsBackupOrItsArchiveHasReached`.

**Cost.** A restore through an archive to a cut before a rise also has the later rules. The cluster's workers had to know those already.

**Left.** A directory in which 0.6.0 has rehearsed keeps its file of format 3.
