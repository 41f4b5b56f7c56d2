# A standby fell behind witnesses that were loading

`TestAfterAPowerLossACoordinatorCatchesUpWhileTheWitnessesLoad` passed with its own seed, and failed with 35 of 400 others. The test was right. A trace of each request and reply showed three causes.

| cause | fix | seeds that still failed |
|---|---|---|
| A witness passed over a request for the log while it read for the same peer. The earlier one could be from before the power cut, so the standby waited for a time-out of 250 ms. | The latest request for another stretch waits for that read. A repeat of the same one does not, or a slow disk would read everything twice. | 25 |
| A loading witness served only what it had replayed. So a standby could never be ahead of it, and each empty reply put the size of replies back to the least. | It serves all but its last batch. An earlier process has replayed those, and only the last can be one that was synced ahead of its replay. The standby asks ahead after any full reply. | |
| A ledger that had just been loaded counted as calm, so after one empty reply the standby slept for 125 ms. | A coordinator is calm only while every witness is in good standing. | 0, with both |

The first cause had been patched twice in the asker: once by awaiting a reply that was of no use, and once after a survey. Both patches are gone.

**Tests.** That test, now with four of the seeds that failed too, and `TestARequestForOtherLogWaitsForTheReadBeforeIt`.
