# Empty batches still fill the archive

**Found by** reading, while [padding with frames](altered-coordinator-padding-flushes-the-archive.md) was fixed.

**How it showed.** In the simulator, witnesses certify over 1,500 empty batches a second. Each takes about a kilobyte of the archive. By reading, a leader can also put an old parcel or old notices into each.

**Cause.** Nothing limits the pace of batches, and the rules allow a parcel to be applied any number of times.

**Open.** A budget for batches that do nothing was designed and not built. An honest leader cuts one whenever a witness offers a frame that turns out not to fit, which any client can cause.
So ending the epoch at the budget would let a client depose honest leaders. Slowing the replay instead would give a cheat a backlog at the witnesses, which excuses it from the rule against held writes.

**Test.** `TestEmptyBatchesCannotFillTheLog`, which is expected to fail.
