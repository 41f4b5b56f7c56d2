# A watch brings back a deleted record's value, and stays at it

Found by an independent test of 0.6.0.

**How it showed.** A loop stood still for longer than the retention. Its record was set and then deleted while its witness hung. The loop got the deletion, and then the value from before it.

**Cause.** A watch drops old writes by their versions, and it counted the read of a forgotten record as version 0.

**Fix.** That read also gives the shard's floor, which is at least every forgotten version and below every later one. The watch now keeps the floor as its version.

**Test.** `TestAWatchBringsBackNoForgottenValue`.

**Cost.** None.

**Not taken.** Dropping the waiting writes whenever the watch reads again. That passes the same case, but a witness that lags can send the old write after the read.
