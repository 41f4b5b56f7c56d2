# Empty batches still fill the archive

**Found by** reading, while [padding with frames](altered-coordinator-padding-flushes-the-archive.md) was fixed.

**How it showed.** In the simulator, witnesses certify over 1,500 empty batches a second. Each takes about a kilobyte of the archive. By reading, a leader can also put an old parcel or old notices into each.

**Cause.** Nothing limits the pace of batches, and the rules allow a parcel to be applied any number of times.

**Open.** A budget for batches that do nothing was designed and not built. An honest leader cuts one whenever a witness offers a frame that turns out not to fit, which any client can cause.
So ending the epoch at the budget would let a client depose honest leaders. Slowing the replay instead would give a cheat a backlog at the witnesses, which excuses it from the rule against held writes.

An honest leader could pace such batches itself, so that no client can push it over the budget. That was not built, since it would not end the padding:
a cheat can give each true frame a batch of its own, as an honest leader on a quiet shard does, and can still repeat parcels.
What would end it is an archive that saves a period's late replies before it drops their log. Those would rest on the keeper's word, since only the log proves them.

**Test.** `TestEmptyBatchesCannotFillTheLog`, which is expected to fail.
