# A restore kept a write at the time that a live history gave it

An independent test of backups paused one witness of three while the archive asked for times. `history` later had all three, and dated each write 3 ms after the archive did.

**Cause.** With a witness missing, the middle time has two bounds. Close ones were taken for one time, the lower, which is the safe end only for `history`.

**Fix.** A restore takes the upper bound, up to 100 ms above the lower and no later than the next batch's. A clock that is known to be wrong does not count.
No single time would do, such as the lowest: whichever witness gives it, the other reader may lack that one.

**Test.** `TestACutLeavesOutABatchAtTheTimeThatAnyHistoryGives` in `follow`.

**Cost.** Where the archive lacks a witness's times, a restore may leave out a batch from just before the moment: by the distance between the witnesses, and 100 ms at most.

Since restores follow cites by digest, `TestALateCertificateOfAnOldBatchHalvesNoTransfer` passes even if the scan checks no signature. `TestAnArchivesKeeperCannotMoveACut` fails then.
