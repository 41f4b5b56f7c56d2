# A restore to the time that `history` gave kept the write

An independent test of backups followed the manual with a job that read in one shard and wrote in another.

**Cause.** The transfer was decided at its home a round before the write, and a restore rightly finishes what is decided. `history` showed only the write's batch.

**Fix.** `history` dates such a write by its decision, for which it replays the home. If that cannot be read, it shows the span from the pin's grant to the write. Dating by the grant alone would need no second replay, but is early by as long as the lock was held.

**Test.** `TestATransfersWritesAreDatedByItsDecision` in `history`.

**Cost.** A history with such writes replays their homes too, up to the last decision.
