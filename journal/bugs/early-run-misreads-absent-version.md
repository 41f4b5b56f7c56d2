# An early run sees a false version of an absent record

**Found by** an independent test of the core.

**Promise.** An early commit is saved only if the certified grant has the versions that the function saw. A name never has the same version before and after a write.

**How it showed.** A worker read the version of an absent record. Another made the record and deleted it, and the retention passed. An `Update` with early commits compared `tx.Version` with the version that had been read, found them equal, and made the record again. By reading, the same comparison also fails for a fresh version, once the shard has forgotten any deletion.

**Cause.** An absent record's version is 2⁶² plus its chain's floor. `runEarly` and `completeOffer` leave the floor out of the offer, so the function always sees 2⁶². Neither `AsOffered` nor the basis of `CommitIf` covers the floor, so that run counts. The fix for [deleted-record-is-new-again](deleted-record-is-new-again.md) missed this path.

**Fix.** An offer keeps the floor. The client and, under rules 4, the shard compare the version that the function was shown.

**Cost.** One small allocation for each absent record of an early run.

**Tests.** `TestAnEarlyRunSeesTheVersionOfAForgottenRecord` and `TestAnEarlyCommitIsStaleOnceItsAbsentRecordHasBeenWrittenAndForgotten`.
