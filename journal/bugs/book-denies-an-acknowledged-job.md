# `Job` gave `ErrNoJob` for a payment that had been acknowledged

**Found by** an independent test.

**How it showed.** A transfer's home saved it while the leader of its id's shard stalled. `Commit` returned nil, and `Job` then said that no such job had ended.

**Cause.** The keeper called its book current once it had all of the id's shard. A statement also looked for decisions on the pins that were still open there, and a job never did.

**Fix.** A job and a statement now work out their reach in the same code, under [the one rule](../whole-answers.md). While the id's pin is open, the answer needs every other shard's log, unbroken from the pin to the question, with no decision in it.

**Test.** `TestEachWayOfAskingGivesAllThatWasAcknowledgedOrRefuses`, in which a worker dies after its decision, and `TestAnOpenPinNeedsAllOfItsHomesLog`.

**Cost.** `Job` gives `ErrUnavailable` until the id's shard has the write. If the worker has died, that can take its lease.

**Also found.** A statement had half of this fault. It stayed current when a pin's home was behind or had a gap, as long as no decision had been seen.
