# failed-shard-blocks-client-on-healthy-shard

**Found by** an independent test of shards. With 16 MiB of its transfers remembered for a failed shard, a client got nothing from the healthy one.

**Cause.** Remembered commits counted towards the session's backlog and the key's bytes, which refuse every request.

**Fix.** Under rules 2 they count only in [their own pool](altered-client-decide-has-no-quota.md), which refuses only a `Decide` for that same shard.

**Test.** `TestCommitsForAFailedShardHoldUpOnlyItsTransfers`. **Cost.** None beyond that pool's.
