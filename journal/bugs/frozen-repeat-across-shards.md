# During a freeze, the repeat of a done job across shards could give `ErrFrozen`

**Found by** an independent test of [commands that first wait for their shards](timed-commands-hold-for-dead-shard.md).

**How it showed.** In a frozen cluster, `add`, `put` and `run` repeated a job that was done. With its id in a later shard than a record, about half exited with 1 or 75, and the rest with 0.
Once commands with `--timeout` first waited for their shards, 6 of 90 did so with the id in the first shard too. Nothing was written or run twice.

**Cause.** A frozen shard still says that an id is used. But the call ended at the first refusal of any shard, or of the probe that goes before it, though its look at the id was unanswered.

**Fix.** Such a call waits for its looks, as a busy `TryAcquire` does.

**Test.** `TestARepeatAcrossShardsIsToldThatItIsDoneDuringAFreeze`.

**Cost.** If an id's shard is down during a freeze, a call across shards waits for it before it gives `ErrFrozen`.
