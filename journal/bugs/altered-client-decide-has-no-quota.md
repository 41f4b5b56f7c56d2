# altered-client-decide-has-no-quota

**Found by** an independent review of the core. A worker decided hundreds of transfers of 1 MiB for pins that did not exist, and every node kept them all.

**Cause.** Limits were checked only when a request opened, and `Decide` added its bytes later.

**Fix,** under rules 2. Remembered commits have a pool of [the allowance](large-reads-kill-every-witness.md), at most 256 MiB, split by the shard that they are for. A `Decide` beyond it is refused with its locks still held. The client sends it again, a MiB at a time with a growing pause, and gives up with `ErrLost` if any of its legs is lost meanwhile. A leg counts 1 KiB beyond its bytes, which keeps them few enough to restate.

A released client takes `Overloaded` on a commit for `ErrInvalid`. It heeds only the first answer in a part, so the ledger sends `Full` before it, and that client gets `ErrFull` with nothing written.

**Decided against.** Answering only `Full`: on small nodes a healthy burst of large transfers would then fail. One pool for all shards: one that is down would fill it, and stop transfers to the others.

**Tests.** `TestCommitsForAFailedShardHoldUpOnlyItsTransfers`, `TestCommitsWaitForRoomAtTheirHome`, `TestCommitsThatWaitForAFailedShardFreeTheirHome`.

**Cost.** One small allocation for each `Decide`. Large transfers beyond the pool wait 50 ms or more.
