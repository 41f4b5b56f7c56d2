# A batch that made the replay panic would do so at every start (not shown)

**Found by** the work on [the round](../round.md), by reasoning. A witness syncs a batch while it replays it, and replays its log at each start. No panic is caught.

**Tried.** It takes a batch that makes the ledger panic, and none was found. `FuzzFrame` ran 526,000 inputs in 45 s, and `FuzzLoader` 133,000 in 20 s.
Those vary frames and checkpoints, and not a body's notices or parcels.
`FuzzWholeBatch` later varied notices, settlements, dates and the frames' heads, and ran a million inputs in 80 s. Parcels and view changes are still not varied. So there is no test, and nothing was changed.

**Not built.** Catching the panic and cutting the batch off would treat a fault of the program as the leader's lie. A witness might then drop a batch that it had signed.
