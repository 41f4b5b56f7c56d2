# A leader could hide any lie behind an unknown set

A checker that lacks a file convicts nobody, and a certificate was judged by its own epoch, which the leader writes. So a false certificate that named set 9 ended every check
with "needs another file", before the frames were looked at. The batch was refused, but left no proof and no finding. A review found it, and `TestAnUnknownSetHidesNoLie` showed it.

No honest certificate is of another set than its batch, and no batch settles one of a later set. Both are now false without any file. Another shard's outcome can truly be of
a later set, so that doubt remains, but it counts only when nothing else fails.

A batch whose only lie was such an outcome then still left no evidence. Now each witness that has not learned of the set 400 ms later signs a record with the charge `unknown-set`,
which names the leader, the epoch and the version. The owner knows whether that version exists. The cost is a new charge, which a verifier of 0.4.0 refuses. Its first number, 53, failed the released vectors, which have that as malformed.

The record deposes nobody. By reading, the first shard can decide a change while most of another's witnesses know nothing of it, and an honest leader then sends just such a batch.
The test used to wait for a conviction, which would have hit that leader too. It now demands the record from every witness.
A proof would need each such batch to enclose the owner's file, which was not built. A witness that restarts or crosses to another set within the 400 ms records nothing.

The same rule had voided released evidence about an epoch of 2^32 or more. A header of rules 1 or 2 is judged by the first file again. The first form of that fix did so
whatever the epoch, which would have let a later set's leader escape by writing rules 2.
