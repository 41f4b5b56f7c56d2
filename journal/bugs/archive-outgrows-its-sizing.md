# A lightly loaded archive outgrows the manual's figure

**Found by** an independent test of claims and the archive.

**How it showed.** The manual allowed 180 bytes a grant. At 20 transfers a second the archive took 298 to 434, and an idle cluster of five witnesses wrote 1 GB a day. An archive of 8 GB then holds about eight days.

**Cause.** The figure omits each batch's own cost: about 1.5 kB, eight times a second, when idle.

**Fix.** The estimate was wrong, and no figure for a grant can hold when there are no grants. [The manual](../../docs/sizing.md#disk) now also has one for each batch, and says that the archive of `up` is too small for a monthly claim.
These were measured over about 18 s each, with calls of three grants:

| witnesses | shards | calls | batches | bytes a batch, beyond 180 a grant | the manual allows |
|---|---|---|---|---|---|
| 3 | 1 | 0 | 154 | 1,258 | 1,500 |
| 5 | 1 | 0 | 159 | 1,722 | 2,100 |
| 9 | 1 | 0 | 155 | 2,793 | 3,300 |
| 5 | 1 | 289 | 446 | 1,151 | 2,100 |
| 5 | 2 | 427 | 634 | 1,247 | 2,100 |
| 5 | 1 | 1,611 | 1,648 | 591 | 2,100 |

**Test.** `TestAnIdleArchiveFitsTheManualsFigures` reads the figures from the manual, and holds a real archive to them.

**Cost.** None, and the archive is no smaller. It cannot leave out empty batches, since they are links of the chain, and their times date the cuts and the late replies.
