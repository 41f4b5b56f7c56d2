# `export --to-end` had half a transfer, once one shard's log was dropped past another's end

**Found by** an independent test, in which one shard died and the other served on for twelve minutes under `--size`.

**How it showed.** The export exited 0 with the payer's debit and without the payee's credit.

**Cause.** An export starts each shard from a saved state. The healthy shard's oldest state was later than the dead one's end, and had forgotten the cite that showed the transfer.

**Fix.** An export to a cut or to the end refuses if one shard's state is more than five minutes later than another shard's end. A live cut has the same bound. Within it the state still has its cites, which refuse the cut.

**Wrong guess.** My first version of [the new last cut](to-end-drops-writes-after-a-refusal.md) checked no cites at all, since it had judged the transfers themselves. It cannot judge those before the state, so their cites still count.

**Test.** `TestAStateFromAfterAnotherShardsEndHidesNoHalfOfATransfer`, with a state that is a second later and one that is twelve minutes later.

**Cost.** Such an archive gives no export to its end, even if no transfer was under way. Nothing in it shows that.
