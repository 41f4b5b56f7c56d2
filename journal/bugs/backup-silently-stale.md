# A backup lacked most acknowledged writes

An independent test of backups paused two witnesses for 10.5 s during a backup, while the third was far behind. `backup` exited 0 with 51,968 of 150,000 records.

**Cause.** `Log.tail` threw away whether its horizon was sure, so the laggard's tip passed for the end of the log. The majority was back for the last vouchers, and nothing compared the ledger with the earlier horizons.

**Fix.** All of a shard's vouchers go through one `lookout`. It accepts a horizon that is sure or, in a salvage, no lower than any before, and otherwise asks again for 30 s. The taker also replays to the lowest
sure horizon that it has seen before it may end. Any sure horizon from after the start has every earlier acknowledged write, so the lowest is enough. The first would be too much: it may be a batch that a minority alone has.
That rule replaces the special case for witnesses that return during a salvage. "Witnesses that vouch" counts only those that have the last batch.

A log also counted as stalled once one silent witness had used up the reader's patience. It has to ask every witness first.

**Tests.** `TestALaggardIsNotTheEndOfTheLog` and `TestASalvageFailsIfItsBestWitnessGoes` in `follow`.

**Cost.** A backup whose majority goes for good fails 30 s later. One that finds none at its start still fails at once.
