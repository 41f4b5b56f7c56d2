# A power cut hides damage to a write and its copy

**Found by** an independent test of disks and power cuts. With one of three witnesses stopped, a `put` was acknowledged and the power failed.
On the other two, one sector of that write and one of its copy were garbled. All three started with no error, and `get` returned the older value. 0.3.0 had noticed this.

**Cause.** [With one sync](../one-sync.md), the file `end` was written after each sync of the log, but not synced itself. A power cut set it back.
A last write that was bad in both places then looked like one that the cut had torn, and was dropped.

| option | verdict |
|---|---|
| A start that drops a garbled tail counts as emptied. | Any power cut can tear a write. A cut of all sites under load would then often need a restore. |
| Sync `end` beside the next write, or on a timer. | The last acknowledged write is the one that this leaves uncovered. |
| A third copy. | Three damages would do the same. |
| **Sync `end` before each write returns.** | Built. The others lost on paper. |

The copies stay, since they repair a bad sector in the last write without a refill. The exception for the first write after the slots went, because `end` now covers every write. No format changed.

**Test.** `TestDamageToBothCopiesIsNoticed` now cuts the power as well as killing the process, and failed on its first seed without the fix.
`TestAWriteTakesOneSync` demanded the cause, and became `TestAWriteTakesTwoSyncs`.

**Cost.** A second sync in every round. One sync had gained nearly 3 ms of a transfer's time at 120,000 grants a second, and nothing in the burst. [The cost of 0.5.0's fixes](../cost-of-fixes.md) has the new runs.
Since 0.6.0, [blanks](../blanks.md) notice this damage with one sync.
