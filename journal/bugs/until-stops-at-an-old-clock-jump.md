# `restore --until` stopped at an old jump of the clocks

A reading of this journal led to the test. All clocks were a day ahead for a second, and a restore to a later moment lacked every write since.

**Cause.** The replay ended at the first batch that was dated after the moment.

**Fix.** The whole archive is scanned first, for each crossing of the moment. Taking the last would keep a bad job after which the clocks fell behind for a while. So a fall is paired with a leap of its size: one before it means that the clocks
were ahead, and one after it that they were behind. With neither or both, the restore fails and names the times. Damage more than a second after the moment only ends the scan.

`history --to` and `audit --to` stopped early in the same way. They read on until the time is past by the sum of all leaps that no fall has undone. A backup is dated by its last certificate, where log time said tomorrow.

**Tests.** `TestACutAtAMomentWhateverTheClocksDo`, `TestAStepIsNotPastAMomentByAJump` and `TestACutIsDatedByClocksThatWerePutRight` in `follow`.

**Cost.** A restore reads the archive from the backup to its end once more, with no replay and no check of leaders' or workers' signatures.
