# A stale `IfVersion` held once a deleted record was forgotten

**Found by** an independent test of jobs and ids.

**How it showed.** A worker read an absent record. Another made it, paid and deleted it. After the retention the first worker's write, on the version that it had read, succeeded. 0.3.0 refused it.

**Cause.** [A forgotten record](../deleted-records.md) had version 0 again. A stale write and "create if absent" were the same bytes, with opposite promises.

**Fix.** No read gives 0. A name with no known write reads as 2⁶² plus its chain's floor. To be forgotten, a deletion must raise the floor above that, so the stale condition fails. The floor was already in every entry, so no stored format changed. `IfVersion(0)` still creates. The flag leaves the number within a signed 64-bit integer.

**Tests.** `TestAVersionThatWasReadFailsOnceTheNameHasBeenWrittenAndForgotten`, `TestUnderRules3AnUnwrittenRecordHasOnlyVersionZero` and `TestAForgottenRecordStartsAgainAboveItsVersion`.

**Cost.** A program that tests `Version() == 0` must test the value instead. A condition on an absent record can fail with no write, if its idle name has lapsed since the read and the shard has forgotten some other deletion.

**What is left.** A literal `IfVersion(0)` holds for a name that was deleted over a retention ago. To refuse that, a shard must keep every name for ever, and an emptied shard stays full, or else refuse to create any record once it has forgotten one. An undated `Once` id is now the way to say "never before".
