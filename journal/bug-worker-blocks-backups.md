# A worker that keeps citing ahead fails every backup (open)

**Found by** the work on [horizons](cut-horizons.md), which left it.

**Shown by** `TestAWorkerThatKeepsCitingAheadFailsNoCut`, with true ledgers behind stand-ins for the witnesses. In each batch, a session cites one that the other shard is about to make.
After 200 rounds the cut fails, and names the session. Without the cites it succeeds. It takes an altered client, and revoking its key ends it.

**Cause.** Each such cite is below the next horizon, so it is followed, which uncovers more.

**No fix was built.** A cite has its batch's digest, so the taker could tell a false one without following it, as [`restore --until`](bug-until-follows-false-cite.md) does.
But `restore` judges a backup again from what is in it, and would find a cite below the horizon that was not followed. The backup would have to carry the
headers from each shard's end to its horizon, which is a change of its format.
