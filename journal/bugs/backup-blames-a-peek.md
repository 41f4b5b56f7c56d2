# A backup blamed the coordinator for a peek

Found by an independent test, before any release had either feature.

**How it showed.** After a peek at a value of over 64 bytes, `backup` failed and said that the coordinator had signed a batch which breaks the rules. It did so until a checkpoint had passed that batch.

**Cause.** A backup replays in [an outline](../backup-in-outline.md), which has zeros for such values. A sight's leaf is a hash of the value itself, so the root differed. The two features were built side by side, and the outline's random test has no peeks.

**Fix.** An outline accuses nobody. If a root differs there, the backup starts again with whole ledgers, and only those judge the batch. That also covers any later rule that reads a value.

That alone had each backup read its checkpoint twice where longer values are peeked at all day. So a sight now names its record, and its leaf has the content's hash, which the record's last entry has already.
A peek's replay then hashes no value. The value's own hash would not have done, since no ledger keeps that.

**Tests.** The end of `peek.txtar`, and `TestAnOutlineReplaysAndUndoesEveryBatch`, whose log now has peeks.
