# A leader could hide any lie behind an unknown set

A checker that lacks a file convicts nobody, and a certificate was judged by its own epoch, which the leader writes. So a false certificate that named set 9 ended every check
with "needs another file", before the frames were looked at. The batch was refused, but left no proof and no finding. A review found it, and `TestAnUnknownSetHidesNoLie` showed it.

No honest certificate is of another set than its batch, and no batch settles one of a later set. Both are now false without any file. Another shard's outcome can truly be of
a later set, so that doubt remains, but it counts only when nothing else fails. A batch whose only lie is such an outcome costs its leader the epoch and leaves no evidence.

The same rule had voided released evidence about an epoch of 2^32 or more. A header of rules 1 or 2 is judged by the first file again. The first form of that fix did so
whatever the epoch, which would have let a later set's leader escape by writing rules 2.
