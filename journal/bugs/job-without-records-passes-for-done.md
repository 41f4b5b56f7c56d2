# A job with no record was told that it was done, by another job's id

**Found by** an independent test of jobs and ids.

**How it showed.** A payment was saved under `order-7`. A letter then called `Acquire(Once("order-7"))`, got `ErrAlreadyCommitted`, and was never sent.

**Cause.** That call served both as a job that acts elsewhere and as a question about an id, so `Memo.Repeat` let it fit any job.

**Fix.** Under rules 4 it is compared like any other job, and gets `ErrIDReused`. A call-off still fits any job.

**Tests.** `TestEachEndingHasItsAnswer`, under rules 3 and 4, and `TestEachEndingOfAJobIsToldApart`.

**Cost.** A program that only asks must now name the job's records, or use `CallOff`.
