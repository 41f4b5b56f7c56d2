# `history --to` left out a transfer's write if its shard's clocks were ahead

**Found by** an independent reading of `history`, and shown in a unit test.

**How it showed.** With a shard's clocks 20 s ahead of the home's, a write was missing from a period that ended just after its listed time.

**Cause.** The write is dated by the home's clocks. Whether its pin could have been decided in the period was judged by its own shard's.

**Fix.** A decision cites the grants of its pins. So `history` first reads the lower shards up to `--to`, and then follows every pin up to the last batch that they cite.

**Test.** `TestAPeriodHasATransfersWriteThoughItsShardsClocksAreAhead`.

**Cost.** With `--to`, each lower shard is replayed once more, and one that is down is waited for. A false cite of a far batch makes the history read on as it would without `--to`.
