# A transfer gave `ErrFull` after its shard had reopened

Found by an independent test of the clients.

**How it showed.** A transfer across shards queued while its second shard was full. Its turn came 5 s after that had reopened, and it gave `ErrFull`. The same transfer within a shard was saved.

**Cause.** A pin that is drawn in a full shard is warned, and may not grow it. Nothing lifted the warning, and the client refused without asking.

**Fix.** A warned pin that would grow its shard asks for a reservation, which a full shard refuses. Under rules 2 a pin that has one is no longer warned, so its writes go in even if the shard fills again.
The ledger needs no new state for that. Under rules 1 the client still refuses by itself, since the shard could grant the room and then refuse half of a decided transfer.

**Tests.** `TestAReservationLiftsAPinsWarning`, and "a shard that reopens" in `TestCallsEndAlikeWithinAndAcrossShards`.

**Cost.** Such a transfer takes one more round, also to be refused.
