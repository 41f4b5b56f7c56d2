# A leader that logs certificates late lets reads overtake a write

**Found by** an independent test of cheating coordinators.

**How it showed.** One key read at least 40 MiB a second while the leader logged a certificate only every 2.7 s. Past 256 MiB of unsettled grants, that key's write was refused as `Overloaded`. Another key then got the old value 259 times, up to 5 s after the write. The leader stayed, with no evidence against it.

**Cause.** Only the leader's `Settles` lowers a key's unsettled bytes, and witnesses allow it a lag of 3 to 6 s. A refusal counts as a stamp, so they stop holding batches for the write.

**Open.** No fix has been tried. [Excuses](../excuses.md) has what was considered.

**Case.** [test/known/altered-coordinator-hoarder-answers-reads-first](../../test/known/altered-coordinator-hoarder-answers-reads-first)
