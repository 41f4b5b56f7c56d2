# `List` could skip a transfer's name if its witness changed

**Found by** an independent reading of the client, and shown in a unit test.

**How it showed.** When another witness gave the second page of pins, 10 of 1,034 were left out. A listing does not wait for those, so it could miss a name whose transfer was saved.

**Cause.** A page ended at a place in the ledger's queues. Each ledger numbers those in its own way, also on one witness after a restart or a refill.

**Fix.** The place now names the ledger, by 32 random bits. Any other starts over. Names themselves are paged by name, and needed no change.

**Test.** `TestNoPinIsSkippedIfAnotherWitnessGivesTheNextPage`.

**Cost.** After a change of witness some pins are listed twice.
