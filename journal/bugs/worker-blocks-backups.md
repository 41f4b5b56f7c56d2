# A worker that kept citing ahead failed every backup

Found by the work on [horizons](../cut-horizons.md).

**How it showed.** In each batch, a session cited one that the other shard was about to make. After 200 rounds the cut failed. It takes an altered client.

**Cause.** Each such cite was below the next horizon, so it was followed, which uncovered more.

**Fix.** True cites end within about a round for each shard. After those, the taker asks the witnesses about each cite before it follows it, with the voucher that they already sign.
Nobody knows a digest before its batch exists, and every majority has each certified batch. So a majority denies just the false cites. The backup carries these *denials*, and `restore` judges by them too.
Carrying the headers up to each horizon would have done as well, but the taker would have had to download those batches.

**Tests.** `TestAWorkerThatKeepsCitingAheadFailsNoCut`, `TestABackupOpensPastFalseCitesOnlyWithAMajoritysDenials`.

**Cost.** A new kind of block, which the first release cannot read. Only a backup that met false cites has it. Each session that cites falsely costs a round trip and a few hundred bytes.
