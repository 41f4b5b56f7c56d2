# `history --to` left out a write that it dated in the period

An independent test of the dating of transfers gave `--to` a millisecond after a listed time. The write was missing, and `--from` had it.

**Cause.** A write across shards is [dated by its decision](until-keeps-listed-write.md) after the replay. The period had been applied before that, to the write's own batch.

**Fix.** The replay goes on past `--to` while a pin from before it is open. A write whose pin spans either end is kept aside, and placed once it is dated.

**Test.** `TestAPeriodGoesByTheTimeOfATransfersDecision` in `history`.

**Cost.** A history with `--to` reads on until those pins have ended. It allowed for a home whose clocks are up to 100 ms behind, which [was not enough](history-misses-transfer-of-fast-shard.md).
