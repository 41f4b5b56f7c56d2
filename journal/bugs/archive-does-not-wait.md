# `archive` did not ride out three ordinary faults

Found by an independent test of backups.

| fault | what happened | fix |
|---|---|---|
| a full disk at the first start | the half-made directory was refused for good | A directory with nothing but empty shards is finished. One with any log is still refused. |
| a first start in an outage | it exited 1 | It asks again each second. A failure of its own disk, a revoked key or another cluster still ends it. |
| the witnesses die | up to 30 s of log that it had received stayed unsaved for the whole outage | A file's age was looked at only when more log came. It is now also looked at while waiting. |

A deadline on the wait for log would have been shorter, but on a slow link it would cut off every reply.

**Tests.** `TestAHalfMadeArchiveIsFinished` and `TestAnOutageIsWaitedOutAndHidesNoLog`, which failed before.

**Cost.** A goroutine for each stretch of log.
