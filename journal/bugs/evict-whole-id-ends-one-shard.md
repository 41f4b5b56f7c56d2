# An eviction by a whole id ended the client in one shard only

Found by an independent test of the operator's tools. The last release has it too.

**How it showed.** `evict` was given the id that the second verifier prints, and exited 0. The client kept its lock in the other shard, and committed there four leases later. No two holders arose.

**Cause.** A whole id has a digest of the session's first frame, so it differs from shard to shard. The command sent the one id to all, and took "no such session" for nothing to do.

**Fix.** It looks up the sessions with the same short id and key in every shard, and evicts those too. If a shard has two, or the named one is gone, nothing shows which belong together. It then evicts only the named one, lists those of the other shards, and fails.

**Test.** `TestEvictByAWholeIDEndsTheClientInEveryShardOrSaysThatItCannot`, both of whose parts failed before.

**Cost.** One question to each shard. A process that copies a client's short id and has its key goes with that client, as it does for the short id.
