# A restored cluster had a gap at batch 1, and a backup from 1970

Found by an independent test of the operator's tools.

**How it showed.** `audit --job` printed `GAP: batches 1 to 1` for every job after a restore. A backup of a restored cluster that had never led was "as of 1970".

**Cause.** A restored log starts from a batch 1 that nobody signs, so there is nothing to search and no certificate to give a time.

**Fix.** The search leaves that batch out. Such a backup or export is "as of the cluster's start", and has no `time` in JSON.

**Test.** The transcript `data.txtar`, which failed before at each.

**Cost.** None.
