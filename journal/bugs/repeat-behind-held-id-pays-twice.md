# A repeat with several ids and no record was not told that its job was paid

**Found by** a reading of [the fix for repeats behind a hold](repeat-behind-hold-pays-twice.md), which left it.

**How it showed.** A call named two ids, of which one was spent and the other held. It waited until its deadline, or gave `ErrBusy`. Tries could go on so until the spent id had lapsed, and the next would do the job again.

**Cause.** A call with no record must hear whether its id was called off, and a look does not say. So it ignored its looks and waited for its grant, and the ledger told its `Apply` nothing either.

**Fix.** With several ids such a call heeds its looks, and its `Apply` sends them first. Two more looks then ask whether the id fits a job with no record, and one with another. Only an id that was called off fits the first and not the second.

**Test.** `TestARepeatBehindAHeldIDIsToldHowItsOtherIDWasUsed`, which failed before.

**Cost.** Such a repeat takes up to two more rounds, and such an `Apply` one more operation for each id. If several of its ids are spent, it names the first that is answered. Clients of the last release still wait.

**Dropped on paper.** Locking the spent id alone gives its value, but can wait too. A new answer of the ledger would change what released clients hear.
