# The archive got a gap while the old witnesses still had the log

Found by an independent test of backups and the archive.

**How it showed.** The archive was down for 20 s, in which one order replaced all witnesses. It resumed after a lasting gap, so no earlier backup could be rolled forward.

**Cause.** Newcomers start from a checkpoint. Readers asked only the present witnesses, and one that had left refused every read.

**Fix.** A witness that has left serves its log, its signed times and its changes, up to where they end. Past that it still says that it is not serving, which is how a reader learns of a hand-over.
`follow.Log` asks all such witnesses before it reports a gap, so this holds for the archive and for every command that goes on from one. It asks them for their times too, since newcomers cannot date batches of an earlier set.

A witness that has left sees no later revocation, so simply serving would have let a revoked key read the old log. It asks the present witnesses about the reader's key at each request, and answers once one in good standing admits it.
Having newcomers copy the old log would need no such question, but a store only appends, and a change would wait for gigabytes.

**Test.** `TestReadersGetWhatOnlyWitnessesThatHaveLeftHave`. Its first draft had one deadline for all steps, and passed it in one of 20 runs on three busy cores under the race detector. Each step now has its own.

**Cost.** A round trip between witnesses for each such read. A reader of old log dials each witness that has left once, which takes 3 s if its host is gone. They are of no use while the present witnesses are down.
`history` with no archive still starts at the present witnesses' oldest state, and says where that is.
