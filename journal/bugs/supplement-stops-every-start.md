# A supplement that did not load would have stopped every start

**Found by** an independent reader of the code. No run has written such a supplement, so the test makes one by hand.

**Cause.** The store drops a supplement whose checksums are bad. One with good checksums that the ledger's loader refused failed the start, though the log has all that it holds.

**Fix.** The start drops the supplements, loads the checkpoint alone, and logs why. The simulator counts that as a failure, so that it cannot hide a bug in writing them.

**Test.** `TestASupplementThatDoesNotLoadCostsOnlyTime`.

**Cost.** None on a sound disk.

**Seen beside it.** Reading a checkpoint that was still growing copied its size, unused, while the writer changed it. `TestACheckpointIsReadWhileItGrows` shows that race under the detector.
