# Large transfer starves

Found by an independent review of what the journal and the manual admitted.

**How it shows.** While several workers make transfers of about a MiB across shards, another such transfer can wait without a bound.

**Cause.** Refused transfers had no queue, so whoever asked next got the room.

**Fix.** Under rules 4, each key's oldest refused request has a place, for each shard where it lacks room (`ledger/places.go`). A younger request is refused if it would leave that one none. Commits and pins' reservations share the rule. A place lapses 5 s after its worker last asked. A request that waits for a shard which frees no room gets no place elsewhere, so that an outage does not spread.

**What failed.** A place first bound every younger request. A bulk worker that had used its share then held up other workers' small transfers (`TestOneWorkersLargeTransfersStopNobodyElses`). Now it binds only those whose key and session have taken at least as much there. A full queue lost on paper: each commit would look through all that an outage had left waiting.

**Tests.** `TestARefusedTransferGetsRoomBeforeLaterOnes`. Two tests had the last to ask get the room. `TestReservationsOfAllKeysAreBounded` now demands that the first does, and `TestReservationsForAFailedHomeHoldUpOnlyItsTransfers` lets its abandoned pins' places lapse.

**Cost.** Room can stand idle until its worker asks again, or for 5 s if that has died. Checkpoints have an item while anybody waits.
