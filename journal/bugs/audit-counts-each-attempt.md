# The audit counted each attempt at an Apply across shards

Found by reading the fix for [late calls across shards](audit-misses-cross-shard-lateness.md).

**How it showed.** An `Apply` lost a lock while it waited in its second shard, and tried again. The audit counted two calls, each with a part of the time.

**Cause.** Each attempt reported itself as it ended, before the caller had decided to make another.

**Fix.** The attempts report only when the `Apply` returns. The last has the time of all, and the others say that they were repeated.

**Test.** `TestTheAuditCountsAnApplyThatIsTriedAgainOnce` in `e2e`.

**Cost.** None. An attempt whose session was dropped in its lowest shard can report nothing, and is still listed beside the call as unconfirmed.
