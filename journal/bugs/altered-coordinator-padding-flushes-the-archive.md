# Padding pushes late replies out of the archive

**Found by** an independent test of cheating coordinators.

**How it showed.** After about 60 late replies, the leader cut batches of 4 MiB filled with copies of an old frame. In 20 s an archive of 200 MB had lost all real log, and the claim was empty. There was no evidence.

**Cause.** The rules skip repeated and already stamped frames without blame, so witnesses certify such batches. An archive with `--size` stores them whole and discards its oldest log.

**Fix.** An honest leader's `cut` keeps only the frames that its ledger admits. So a witness now refuses a live batch with any other frame, with the same parcel twice, or with more notices than there are witnesses.
It signs a finding, and the leader is convicted. The rules are unchanged, so old logs with such batches still replay.

**Test.** `TestEveryCheatLeavesTheStrongestEvidence`, with `pad-old-frames`, `pad-copies` and `pad-notices`.

**Cost.** One comparison of digests for each frame, beside the core.

**Left.** [Empty batches and old parcels](empty-batches-fill-the-archive.md) still pad.

`TestUnsettledBatchesAreBoundedInBytes` had padded with skipped frames. It now uses frames of a real session, with the same limits.
