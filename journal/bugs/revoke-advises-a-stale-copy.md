# A replaced owner's key advised copying stale notes

**Found by** reading the fix of [new-owner-misses-a-revocation](new-owner-misses-a-revocation.md), and then shown in a transcript.

**How it showed.** After a change of the owner's key, a revocation was signed with the old directory, as a shard that lags requires. The command advised copying that directory's notes over the new owner's, which would have undone later limits on clients at the next restore.

**Cause.** The old directory never learns that the order has taken effect. It took the new one's refusal of its notes for a failure to reach it.

**Fix.** It says that its key has been replaced if the new directory has recorded that. Nor does it advise a copy when that directory is out of reach, since it cannot tell then. In both cases the advice is to repeat the command there.

**Test.** The transcript `restore-newest.txtar`.

**Cost.** None.
