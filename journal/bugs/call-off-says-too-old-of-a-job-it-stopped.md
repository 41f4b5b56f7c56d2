# `CallOff` gave `ErrTooOld` for a job that it had called off

**Found by** an independent test.

**How it showed.** One of two shards had forgotten a date. For a fifth of the jobs with that date, `CallOff` gave `ErrTooOld`, and the next delivery got `ErrCalledOff`.

**Cause.** The call-off saved the id first, and then passed on what the other shard said of the job's mark.

**Fix.** It [settles the mark first](../calling-off-a-run.md). If that is too old, the id is saved as unclear, so the call-off and every delivery get `ErrTooOld`.

**Test.** `TestACallOffAndTheNextDeliveryAgreeThatAJobIsTooOld`.

**Cost.** Those deliveries are told less than before, but a run may indeed have started such a job.

**What is left.** If a job was called off or refused earlier and its mark has become too old since, a later `CallOff` gives `ErrTooOld` while a delivery still gets the ending. The id's memo cannot show whether 0.6.0 saved it, so the mark has to be asked. It never says that a job did not run.
