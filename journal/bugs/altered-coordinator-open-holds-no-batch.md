# The leader keeps a fee payment back, and answers later reads at once

**Found by** an independent test, with an altered coordinator.

**How it showed.** The last shard's leader kept the first frame of each payment to a fee account back for 0.9 s. Reads of the account that were made 900 ms later got the old balance within 6 ms. Nothing stalled, and nobody had a record.

**Cause.** A witness knew a write only by its exclusive claims. A post begins with an `Open`, which has none.

**Fix.** `writesOf` in package `hold` counts an `Open` as a write of any record, as a knock is. So it holds batches, and reads that pass it count towards a delay record.
The same gap was in the other steps that precede a write's place: a leg that only reads, and a reservation. No witness can tell those from reads, so the client relays them at once and asks for their stamp to be confirmed. That already makes a frame hold batches, at witnesses of 0.6.0 too.

**Tests.** `TestEveryHeldWriteStallsEveryReadAndIsRecorded` crosses six kinds of write with five kinds of read. `TestEveryVerbIsRacedOrNeitherReadsNorWritesARecord` fails for a new verb until it has been placed. `TestAWritesStepThatOnlyReadsHoldsBatchesToo` has the other steps.

**Cost.** A late `Open` now stalls its shard as any late write does. A leg that only reads costs a relay and a confirmation for each witness.

**What was dropped.** Letting the last frame of every prompt relay hold batches needed no knowledge of verbs. But a busy session relays its commits promptly too, so the main job would have been held for those.
An `Open` is not [listed](../held-writes.md) while it waits for its turn, since a listing for every record would let one flooding key keep all others' requests back.
