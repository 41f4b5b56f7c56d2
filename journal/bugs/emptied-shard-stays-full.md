# A shard whose records were all deleted stayed full

**Found by** an independent test on real nodes of 128 MiB.

**How it showed.** A worker made small records under new names and deleted them again, 250 at a time. Before 300,000 had come and gone, the shard gave `ErrFull` with no record left, and did so for good.

**Cause.** A deleted record kept its name and version for ever, so that neither versions nor tokens could repeat.

**Fix.** A deleted record is forgotten after the retention, and a new one starts above every version that has been forgotten. [Forgetting deleted records](../deleted-records.md) has the design, and the attempt that failed.

**Tests.** `TestMemoryLevelsOffWhileNamesComeAndGo`, `TestAForgottenRecordStartsAgainAboveItsVersion`, and `TestAFullShardServesOnAndEmpties` for the reopening.
The original reproduction still fails: it waits 90 s, and the default retention is an hour. With `--retention 5s` its 300,000 records come and go.

**Cost.** A shard that deleted names have filled stays full for up to the retention. `Version` no longer counts writes, and `IfVersion(0)` no longer means that a name was never written. That led to [deleted-record-is-new-again](deleted-record-is-new-again.md).
