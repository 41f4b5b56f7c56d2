# A shorter retention made one batch copy every undated id

**Found by** an independent test of the fix for [undated-job-done-twice](undated-job-done-twice.md), which caused it. No release had it.

**How it showed.** A shard kept 3.7 million undated ids, and its slowest call took 31 ms. The owner shortened the retention, and a call then took 1.6 s. That was one run, on a shared machine.

**Cause.** An undated id is kept by copying it to the other end of the queue whenever its retention is over. Usually that is spread over a thousand marks. A shorter retention makes most of them due together. Their ids then share one new mark, so the stall returns in every retention.

**Fix.** A shard with over 16,384 undated ids takes at most that many ids off the queue for each certificate. The rest wait for the next. A mark can now be partly used up, which checkpoints and undo already allowed.

**Test.** `TestNoBatchRenewsAllUndatedIDs` counts the ids that each batch copies, and undoes and reloads between the steps.

With the fix, the slowest call of the same run took 105 ms, on a busy machine.

**Cost.** Dated ids that are behind such a run are forgotten later, by one certificate for each 16,384 ids.

**Not chosen.** A limit for all shards would delay forgetting where there is nothing to copy.
