# A witness that was killed during an undo could not resume

**Found by** an independent test of power loss, which slowed the sync of a truncation and killed two of three witnesses meanwhile. The one that returned had its own disk and marker, but took the disk for an old copy, and the shard stayed down.

**Cause.** The marker is written after each sync, so that the disk is never behind it. An undo moves the disk back, and until its sync had ended the marker named a batch that was gone.

**Fix.** Before a write that cuts off the marked tip, the witness lowers the marker, and the tip that it tells its peers, to the last batch that stays. All truncations pass through that one place.
It is safe because the undone batches were never certified, so a disk that has the kept one has all that matters.

**Test.** `TestWitnessThatStopsDuringAnUndoReturns` stops the disk at each step of the undo, and fails without the fix.

**Cost.** One more write to memory for each undo.

**Dropped on paper.** Accepting any disk whose tip is from a later epoch than the marker's. A crash may keep the truncation and lose the batch that follows it.
